import { type ReactNode, useState } from "react";
import CreatableSelect from "react-select/creatable";
import { useApi } from "../api/requests";
import { RequestStatus } from "../components/RequestStatus";
import { OptionSelect, SEARCH_SELECT_PROPERTIES } from "../components/selects";
import { findName, getNamesById } from "./catalog";
import { createSelection, type ReportView, useReportView } from "./context";
import { DIMENSIONS, getFieldLabel, INTEGER_DIMENSIONS } from "./fields";
import { formatValue } from "./format";
import { type Filter, OPERATOR_LABELS } from "./state";

const MAX_SUGGESTION_COUNT = 30;
const EQUALITY_OPERATORS = ["in", "not_in"];

export function createFilter(dimension: string): Filter {
  return {
    dimension,
    op: "in",
    values: [],
    ignore_case: !INTEGER_DIMENSIONS.includes(dimension) || undefined,
  };
}

function searchCatalog({ entries }: ReportView, dimension: string, search: string): string[] {
  return entries
    .flatMap((entry) => Object.entries(getNamesById(entry, dimension)))
    .filter(([, name]) => search && name.toLowerCase().includes(search.toLowerCase()))
    .slice(0, MAX_SUGGESTION_COUNT)
    .map(([id]) => id);
}

export function FilterEditor({
  initialFilter,
  onClose,
}: {
  initialFilter: Filter;
  onClose: (filter?: Filter) => void;
}): ReactNode {
  const view = useReportView();
  const [filter, setFilter] = useState(initialFilter);
  const [search, setSearch] = useState("");
  const { dimension } = filter;
  const hasIds = INTEGER_DIMENSIONS.includes(dimension);
  const suggestions = useApi<{ values: string[] }>(
    "/v1/suggestions",
    {
      ...createSelection(view),
      filters: view.state.filters.filter((other) => other.dimension !== dimension),
      dimension,
      search: search || null,
      limit: MAX_SUGGESTION_COUNT,
    },
    { enabled: !hasIds || /^\d*$/.test(search) },
  );
  const values = new Set([
    ...(suggestions.data?.values ?? []),
    ...searchCatalog(view, dimension, search),
  ]);
  const isValidValue = (text: string): boolean => (hasIds ? /^\d+$/.test(text) : text !== "");
  const appliedValues = [...new Set([...filter.values, ...[search].filter(isValidValue)])];
  const toOption = (value: string) => {
    const name = findName(view.entries, dimension, value);
    return { value, label: name ? `${name} (${value})` : formatValue(view, dimension, value) };
  };
  return (
    <div className="toolbar panel filter-editor">
      <OptionSelect
        label="Dimension"
        options={DIMENSIONS.map((name) => [name, getFieldLabel(name)])}
        value={dimension}
        onChange={(name) => {
          setFilter(createFilter(name));
          setSearch("");
        }}
      />
      <OptionSelect
        label="Operator"
        options={Object.entries(OPERATOR_LABELS).filter(
          ([op]) => !hasIds || EQUALITY_OPERATORS.includes(op),
        )}
        value={filter.op}
        onChange={(op) => setFilter({ ...filter, op })}
      />
      <CreatableSelect
        {...SEARCH_SELECT_PROPERTIES}
        aria-label="Values"
        className="grow"
        placeholder="Search values"
        isMulti
        isLoading={suggestions.isLoading}
        inputValue={search}
        // The typed text survives the loss of the focus, so that Apply includes it.
        onInputChange={(text, { action }) => {
          if (action === "input-change" || action === "set-value") setSearch(text);
        }}
        options={[...values].map(toOption)}
        filterOption={null}
        value={filter.values.map(toOption)}
        allowCreateWhileLoading
        // Enter selects the first option, which must be the typed text and not a busier match.
        createOptionPosition="first"
        formatCreateLabel={(text) => `Use "${text}"`}
        isValidNewOption={isValidValue}
        onChange={(options) =>
          setFilter({ ...filter, values: options.map((option) => option.value) })
        }
      />
      {!hasIds && (
        <label className="checkbox">
          <input
            type="checkbox"
            checked={filter.ignore_case ?? false}
            onChange={(event) => setFilter({ ...filter, ignore_case: event.target.checked })}
          />
          Ignore case
        </label>
      )}
      <button
        type="button"
        className="primary"
        disabled={appliedValues.length === 0}
        onClick={() => onClose({ ...filter, values: appliedValues })}
      >
        Apply filter
      </button>
      <button type="button" onClick={() => onClose()}>
        Cancel
      </button>
      {suggestions.failureReason && <RequestStatus request={suggestions} />}
    </div>
  );
}
