import { useSyncExternalStore } from "react";

function subscribeToHistory(listener: () => void): () => void {
  addEventListener("popstate", listener);
  return () => removeEventListener("popstate", listener);
}

/** Returns the URL's query string, which holds all state that Back and shared links restore. */
export function useQueryString(): string {
  return useSyncExternalStore(subscribeToHistory, () => location.search);
}

export function navigateTo(parameters: URLSearchParams): void {
  history.pushState(null, "", `?${parameters}`);
  dispatchEvent(new PopStateEvent("popstate"));
}
