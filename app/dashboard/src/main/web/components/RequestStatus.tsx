import type { UseQueryResult } from "@tanstack/react-query";
import type { ReactNode } from "react";
import { getRetryDelayMs } from "../api/requests";

/** Shows that a request is loading, waiting to be repeated, or has failed. */
export function RequestStatus({ request }: { request: UseQueryResult<unknown> }): ReactNode {
  if (request.isFetching && request.failureReason) {
    return (
      <p className="notice warning" role="status" title={request.failureReason.message}>
        The service is busy or unreachable. Retrying in{" "}
        {Math.ceil(getRetryDelayMs(request.failureReason) / 1000)} s.
      </p>
    );
  }
  if (request.error) {
    return (
      <p className="notice error" role="alert">
        {request.error.message}{" "}
        <button type="button" className="link" onClick={() => request.refetch()}>
          Retry
        </button>
      </p>
    );
  }
  return (
    request.isPending && (
      <p className="notice muted" role="status">
        Loading…
      </p>
    )
  );
}
