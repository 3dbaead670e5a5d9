import { type ReactNode, useRef, useState } from "react";
import AsyncCreatableSelect from "react-select/async-creatable";
import { fetchJson } from "../api/requests";
import { createSelection, type ReportView, useReportView } from "./context";
import { DIMENSIONS, getFieldLabel } from "./fields";
import { formatValue, getNamesById } from "./format";
import { type Filter, OPERATOR_LABELS } from "./state";

const MAX_SUGGESTION_COUNT = 30;
const NEW_FILTER: Filter = { dimension: "country", op: "in", values: [] };

/** Searches the catalog for names, and the selected events for ids and text values. */
async function fetchSuggestions(
  view: ReportView,
  dimension: string,
  search: string,
  signal: AbortSignal,
): Promise<string[]> {
  const namesById = getNamesById(view.entry, dimension);
  const namedIds = Object.entries(search ? (namesById ?? {}) : {})
    .filter(([, name]) => name.toLowerCase().includes(search.toLowerCase()))
    .slice(0, MAX_SUGGESTION_COUNT)
    .map(([id]) => id);
  if (namesById && /\D/.test(search)) return namedIds;
  const body = {
    ...createSelection(view),
    filters: view.state.filters.filter((filter) => filter.dimension !== dimension),
    dimension,
    search: search || null,
    limit: MAX_SUGGESTION_COUNT,
  };
  const { values } = await fetchJson<{ values: string[] }>("/v1/suggestions", { body, signal });
  return [...new Set([...values, ...namedIds])];
}

function FilterEditor({
  initialFilter,
  onClose,
}: {
  initialFilter: Filter;
  onClose: (filter?: Filter) => void;
}): ReactNode {
  const view = useReportView();
  const [filter, setFilter] = useState(initialFilter);
  const pendingRequest = useRef<AbortController>(null);
  const hasIds = getNamesById(view.entry, filter.dimension) !== undefined;
  const toOption = (value: string) => ({
    value,
    label: formatValue(view, filter.dimension, value),
  });
  const loadOptions = async (search: string) => {
    pendingRequest.current?.abort();
    pendingRequest.current = new AbortController();
    return (
      await fetchSuggestions(view, filter.dimension, search, pendingRequest.current.signal)
    ).map(toOption);
  };
  return (
    <div className="toolbar panel filter-editor">
      <select
        aria-label="Dimension"
        value={filter.dimension}
        onChange={(event) => setFilter({ ...NEW_FILTER, dimension: event.target.value })}
      >
        {DIMENSIONS.map((name) => (
          <option key={name} value={name}>
            {getFieldLabel(name)}
          </option>
        ))}
      </select>
      <select
        aria-label="Operator"
        value={filter.op}
        onChange={(event) => setFilter({ ...filter, op: event.target.value })}
      >
        {(hasIds ? ["in", "not_in"] : Object.keys(OPERATOR_LABELS)).map((op) => (
          <option key={op} value={op}>
            {OPERATOR_LABELS[op]}
          </option>
        ))}
      </select>
      <AsyncCreatableSelect
        key={filter.dimension}
        aria-label="Values"
        className="grow"
        placeholder="Search values"
        isMulti
        defaultOptions
        loadOptions={loadOptions}
        value={filter.values.map(toOption)}
        formatCreateLabel={(text) => `Use "${text}"`}
        isValidNewOption={(text) => (hasIds ? /^\d+$/.test(text) : text !== "")}
        onChange={(options) =>
          setFilter({ ...filter, values: options.map((option) => option.value) })
        }
      />
      <button
        type="button"
        className="primary"
        disabled={filter.values.length === 0}
        onClick={() => onClose(filter)}
      >
        Apply
      </button>
      <button type="button" onClick={() => onClose()}>
        Cancel
      </button>
    </div>
  );
}

export function FilterBar(): ReactNode {
  const view = useReportView();
  const { filters } = view.state;
  const [editedFilter, setEditedFilter] = useState<Filter | null>(null);
  const describeFilter = ({ dimension, op, values }: Filter): string =>
    `${getFieldLabel(dimension)} ${OPERATOR_LABELS[op]} ${values.map((value) => formatValue(view, dimension, value)).join(", ")}`;
  const listOtherFilters = (removed: Filter | null): Filter[] =>
    filters.filter((filter) => JSON.stringify(filter) !== JSON.stringify(removed));
  const closeEditor = (filter?: Filter): void => {
    if (filter) view.updateState({ filters: [...listOtherFilters(editedFilter), filter] });
    setEditedFilter(null);
  };
  return (
    <div className="toolbar">
      {filters.map((filter) => (
        <span key={JSON.stringify(filter)} className="chip">
          <button type="button" onClick={() => setEditedFilter(filter)}>
            {describeFilter(filter)}
          </button>
          <button
            type="button"
            aria-label={`Remove the ${filter.dimension} filter`}
            onClick={() => view.updateState({ filters: listOtherFilters(filter) })}
          >
            ×
          </button>
        </span>
      ))}
      <button type="button" onClick={() => setEditedFilter(NEW_FILTER)}>
        Add filter
      </button>
      {editedFilter && (
        <FilterEditor
          key={JSON.stringify(editedFilter)}
          initialFilter={editedFilter}
          onClose={closeEditor}
        />
      )}
    </div>
  );
}
