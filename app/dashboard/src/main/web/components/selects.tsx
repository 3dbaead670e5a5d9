import type { ReactNode } from "react";
import {
  Button,
  Label,
  ListBox,
  ListBoxItem,
  Popover,
  Select,
  SelectValue,
} from "react-aria-components";
import type { Theme } from "react-select";

const THEME_COLORS = {
  primary: "var(--accent)",
  primary25: "var(--accent-tint)",
  primary50: "var(--accent-tint)",
  neutral0: "var(--surface)",
  neutral10: "var(--accent-tint)",
  neutral20: "var(--control-border)",
  neutral40: "var(--muted)",
  neutral50: "var(--muted)",
  neutral60: "var(--muted)",
  neutral80: "var(--text)",
};

/** The properties that every searchable select shares. */
export const SEARCH_SELECT_PROPERTIES = {
  classNamePrefix: "search-select",
  isClearable: false,
  tabSelectsValue: false,
  theme: (theme: Theme): Theme => ({ ...theme, colors: { ...theme.colors, ...THEME_COLORS } }),
};

interface Properties {
  label: string;
  /** Pairs of a value and its label. */
  options: [string, string][];
  value: string;
  onChange: (value: string) => void;
}

/** Selects one of a few options. */
export function OptionSelect({ label, options, value, onChange }: Properties): ReactNode {
  return (
    <Select className="field" value={value} onChange={(key) => onChange(String(key))}>
      <Label>{label}</Label>
      <Button className="dropdown">
        <SelectValue />
      </Button>
      <Popover>
        <ListBox>
          {options.map(([id, text]) => (
            <ListBoxItem key={id} id={id}>
              {text}
            </ListBoxItem>
          ))}
        </ListBox>
      </Popover>
    </Select>
  );
}
