import type { ReactNode } from "react";
import CreatableSelect from "react-select/creatable";
import { SEARCH_SELECT_PROPERTIES } from "../components/selects";

interface Properties {
  namesById: Map<string, string>;
  selected: string[];
  isSingle?: boolean;
  onChange: (advertisers: string[]) => void;
}

/** The first select switches to one advertiser, and the second adds others to it. */
export function AdvertiserSelect({
  namesById,
  selected,
  isSingle,
  onChange,
}: Properties): ReactNode {
  const [first, ...others] = selected;
  const toOption = (id: string) => ({ value: id, label: namesById.get(id) ?? id });
  const options = [...namesById.keys()].map(toOption);
  const common = {
    ...SEARCH_SELECT_PROPERTIES,
    isValidNewOption: (text: string) => /^\d+$/.test(text) && !namesById.has(text),
    formatCreateLabel: (id: string) => `Advertiser ${id}`,
  };
  return (
    <>
      <div className="field advertiser">
        Advertiser
        <CreatableSelect
          {...common}
          aria-label="Advertiser"
          placeholder="Name or id"
          options={options}
          value={first ? toOption(first) : null}
          onChange={(option) => option && onChange([option.value])}
        />
      </div>
      {first && !isSingle && (namesById.size !== 1 || others.length > 0) && (
        <div className="field advertiser">
          Together with
          <CreatableSelect
            {...common}
            aria-label="Together with"
            placeholder="No others"
            isMulti
            options={options.filter(({ value }) => value !== first)}
            value={others.map(toOption)}
            onChange={(added) => onChange([first, ...added.map(({ value }) => value)])}
          />
        </div>
      )}
    </>
  );
}
