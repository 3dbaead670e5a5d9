import type { UseQueryResult } from "@tanstack/react-query";
import { useSyncExternalStore } from "react";

function subscribeToClock(listener: () => void): () => void {
  const timer = setInterval(listener, 1000);
  document.addEventListener("visibilitychange", listener);
  return () => {
    clearInterval(timer);
    document.removeEventListener("visibilitychange", listener);
  };
}

/** Returns whether a request shows data whose refresh has failed or that is older than maxAgeMs. */
export function useIsStale(requests: UseQueryResult<unknown>[], maxAgeMs: number): boolean {
  return useSyncExternalStore(subscribeToClock, () =>
    requests.some(
      ({ data, dataUpdatedAt, error, failureReason }) =>
        data && (error || failureReason || Math.abs(Date.now() - dataUpdatedAt) > maxAgeMs),
    ),
  );
}
