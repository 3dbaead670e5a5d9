import type { ReactNode } from "react";
import Select from "react-select";
import { useApi } from "../api/requests";
import { OptionSelect, SEARCH_SELECT_PROPERTIES } from "../components/selects";
import { useReportView } from "./context";
import { DateRangeForm } from "./DateRangeForm";
import { allowsMinutes, DEFAULT_PRESET, PRESETS } from "./ranges";

export function ZoneSelect({
  zoneName,
  onChange,
}: {
  zoneName: string;
  onChange: (name: string) => void;
}): ReactNode {
  const zones = useApi<{ time_zones: string[] }>("/v1/time_zones", undefined, {
    staleTime: Infinity,
  });
  const toOption = (value: string) => ({ value, label: value.replaceAll("_", " ") });
  return (
    <div className="field zone">
      Time zone
      <Select
        {...SEARCH_SELECT_PROPERTIES}
        aria-label="Time zone"
        isLoading={zones.isPending}
        noOptionsMessage={() => zones.error?.message ?? "No options"}
        onMenuOpen={() => zones.error && zones.refetch()}
        options={zones.data?.time_zones.map(toOption)}
        value={toOption(zoneName)}
        onChange={(option) => option && onChange(option.value)}
      />
    </div>
  );
}

export function RangeControls(): ReactNode {
  const { state, range, updateState } = useReportView();
  const selected = state.range || DEFAULT_PRESET;
  const options = [...PRESETS].map(([name, { label }]): [string, string] => [name, label]);
  return (
    <>
      <OptionSelect
        label="Period"
        options={PRESETS.has(selected) ? options : [...options, [selected, "Custom"]]}
        value={selected}
        onChange={(name) => updateState({ range: name })}
      />
      <DateRangeForm />
      <label className="checkbox">
        <input
          type="checkbox"
          checked={state.compare !== ""}
          onChange={(event) =>
            updateState({ compare: event.target.checked ? "previous_period" : "" })
          }
        />
        Compare with previous period
      </label>
      {allowsMinutes(range) && (
        <label className="checkbox">
          <input
            type="checkbox"
            checked={state.by_minute !== ""}
            onChange={(event) => updateState({ by_minute: event.target.checked ? "true" : "" })}
          />
          By minute
        </label>
      )}
    </>
  );
}
