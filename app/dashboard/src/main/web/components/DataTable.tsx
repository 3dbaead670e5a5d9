import {
  functionalUpdate,
  getCoreRowModel,
  type SortingState,
  useReactTable,
} from "@tanstack/react-table";
import type { ReactNode } from "react";

export interface Column<T> {
  id: string;
  label: string;
  isNumeric?: boolean;
  renderCell: (row: T) => ReactNode;
}

interface Properties<T> {
  label: string;
  columns: Column<T>[];
  rows: T[];
  /** The server sorts, so the table only reports the requested order. */
  sorting?: SortingState;
  onSort?: (sorting: SortingState) => void;
}

export function DataTable<T>({
  label,
  columns,
  rows,
  sorting = [],
  onSort,
}: Properties<T>): ReactNode {
  const table = useReactTable({
    data: rows,
    columns: columns.map(({ id, isNumeric }) => ({
      id,
      accessorFn: (row: T) => row,
      sortDescFirst: isNumeric ?? false,
    })),
    state: { sorting },
    manualSorting: true,
    manualPagination: true,
    enableSortingRemoval: false,
    enableMultiSort: false,
    onSortingChange: (updater) => onSort?.(functionalUpdate(updater, sorting)),
    getCoreRowModel: getCoreRowModel(),
  });
  const getClassName = (index: number): string | undefined =>
    columns[index]?.isNumeric ? "numeric" : undefined;
  return (
    <div className="table-container">
      <table aria-label={label}>
        <thead>
          <tr>
            {table.getAllColumns().map((column, index) => {
              const direction = column.getIsSorted();
              return (
                <th
                  key={column.id}
                  className={getClassName(index)}
                  aria-sort={direction ? `${direction}ending` : undefined}
                >
                  {onSort ? (
                    <button type="button" onClick={column.getToggleSortingHandler()}>
                      {columns[index]?.label}
                    </button>
                  ) : (
                    columns[index]?.label
                  )}
                </th>
              );
            })}
          </tr>
        </thead>
        <tbody>
          {table.getRowModel().rows.map((row) => (
            <tr key={row.id}>
              {columns.map((column, index) => (
                <td key={column.id} className={getClassName(index)}>
                  {column.renderCell(row.original)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
      {rows.length === 0 && <p className="muted">Nothing matches.</p>}
    </div>
  );
}
