import type { CalendarDate } from "@internationalized/date";
import type { ReactNode } from "react";
import {
  Button,
  Calendar,
  CalendarCell,
  CalendarGrid,
  DateInput,
  DatePicker,
  DateSegment,
  Dialog,
  Group,
  Heading,
  Label,
  Popover,
} from "react-aria-components";

interface Properties {
  label: string;
  value: CalendarDate | null;
  /** Called for every keystroke, so the date may be half typed. */
  onChange: (date: CalendarDate | null) => void;
  /** Called for a date selected in the calendar. */
  onSelect: (date: CalendarDate) => void;
}

export function DateControl({ label, value, onChange, onSelect }: Properties): ReactNode {
  return (
    <DatePicker className="field" value={value} onChange={onChange} shouldForceLeadingZeros>
      <Label>{label}</Label>
      <Group>
        <DateInput>{(segment) => <DateSegment segment={segment} />}</DateInput>
        <Button className="dropdown" />
      </Group>
      <Popover>
        <Dialog>
          <Calendar<CalendarDate> onChange={onSelect}>
            <div className="calendar-header">
              <Button slot="previous">‹</Button>
              <Heading />
              <Button slot="next">›</Button>
            </div>
            <CalendarGrid>{(date) => <CalendarCell date={date} />}</CalendarGrid>
          </Calendar>
        </Dialog>
      </Popover>
    </DatePicker>
  );
}
