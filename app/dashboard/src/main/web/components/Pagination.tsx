import type { ReactNode } from "react";

interface Properties {
  /** Undefined if there is no such page. */
  onPrevious: (() => void) | undefined;
  onNext: (() => void) | undefined;
}

/** Uses aria-disabled, because a disabled button would lose the focus on the last page. */
export function Pagination({ onPrevious, onNext }: Properties): ReactNode {
  return (
    <>
      <button type="button" aria-disabled={!onPrevious} onClick={onPrevious}>
        Previous
      </button>
      <button type="button" aria-disabled={!onNext} onClick={onNext}>
        Next
      </button>
    </>
  );
}
