import { type UseQueryOptions, type UseQueryResult, useQuery } from "@tanstack/react-query";
import { getSession, signOut } from "./session";

const DEFAULT_RETRY_DELAY_MS = 3000;

/** A problem document. */
export class ApiError extends Error {
  constructor(
    readonly code: string,
    detail: string,
    readonly retryAfterMs: number | null,
  ) {
    super(detail);
  }
}

export interface RequestOptions {
  method?: string;
  body?: object;
  signal?: AbortSignal;
}

/** Sends a GET, or a POST if there is a body. Throws ApiError for an error status. */
export async function sendRequest(
  path: string,
  { method, body, signal }: RequestOptions = {},
): Promise<Response> {
  const token = getSession()?.token;
  const response = await fetch(path, {
    method: method ?? (body ? "POST" : "GET"),
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
    body: body && JSON.stringify(body),
    signal,
  });
  if (response.ok) return response;
  const problem: { code?: string; detail?: string } = await response.json().catch(() => ({}));
  const detail = problem.detail ?? `The server answered with status ${response.status}.`;
  if (response.status === 401 && token === getSession()?.token) signOut(detail);
  const retryAfterSeconds = Number(response.headers.get("Retry-After"));
  throw new ApiError(
    problem.code ?? "",
    detail,
    retryAfterSeconds ? retryAfterSeconds * 1000 : null,
  );
}

export async function fetchJson<T>(path: string, options?: RequestOptions): Promise<T> {
  return (await sendRequest(path, options)).json();
}

/** Returns whether the same request can succeed later: after a refusal or a network failure. */
export function isRetryable(error: unknown): boolean {
  return error instanceof ApiError
    ? error.retryAfterMs !== null && error.code !== "query_timeout"
    : error instanceof TypeError;
}

export function getRetryDelayMs(error: unknown): number {
  return (error instanceof ApiError && error.retryAfterMs) || DEFAULT_RETRY_DELAY_MS;
}

/** Loads a document, and repeats a refused request after its Retry-After. */
export function useApi<T>(
  path: string,
  body?: object,
  options?: Partial<UseQueryOptions<T>>,
): UseQueryResult<T> {
  return useQuery<T>({
    queryKey: [getSession()?.token, path, body],
    queryFn: ({ signal }) => fetchJson<T>(path, { body, signal }),
    retry: (_, error) => isRetryable(error),
    retryDelay: (_, error) => getRetryDelayMs(error),
    ...options,
  });
}
