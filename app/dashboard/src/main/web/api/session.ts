/** Keeps the bearer token for the life of the tab. Only the server verifies it. */

const STORAGE_KEY = "adrollup.token";

export interface Session {
  token: string;
  advertisers: string[];
  scopes: string[];
}

const listeners = new Set<() => void>();
let session = parseSession(sessionStorage.getItem(STORAGE_KEY));
let sessionError = "";

function parseSession(token: string | null): Session | null {
  if (!token || !/^[\w-]+\.[\w-]+\.[\w-]+$/.test(token)) return null;
  try {
    const payload = token.split(".")[1]?.replaceAll("-", "+").replaceAll("_", "/");
    const claims: Record<string, unknown> = JSON.parse(atob(payload ?? ""));
    return {
      token,
      // A numeric claim above 2^53 has lost digits, so it cannot serve as a default.
      advertisers: [claims.advertisers]
        .flat()
        .filter((id) => typeof id === "string" || Number.isSafeInteger(id))
        .map(String),
      scopes: String(claims.scope ?? claims.scp ?? "").split(/[ ,]/),
    };
  } catch {
    return null;
  }
}

function setSession(next: Session | null, reason: string): void {
  session = next;
  sessionError = reason;
  sessionStorage.setItem(STORAGE_KEY, next?.token ?? "");
  for (const listener of listeners) listener();
}

/** Starts a session. Text that is no token leaves the current session as it is. */
export function signIn(text: string): void {
  // Mail and chat programs add quotation marks, line breaks and invisible characters.
  const next = parseSession(
    text.replace(/[\s\p{Cf}\p{Quotation_Mark}]/gu, "").replace(/^Bearer/i, ""),
  );
  setSession(
    next ?? session,
    next ? "" : "That is not a token: expected three parts separated by dots.",
  );
}

export function signOut(reason = ""): void {
  setSession(null, reason);
}

/** Signs in with `#token=...`, and removes it so that a copied link carries no credentials. */
export function consumeTokenFragment(): void {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    history.replaceState(null, "", location.pathname + location.search);
    signIn(token);
  }
}

export function getSession(): Session | null {
  return session;
}

export function getSessionError(): string {
  return sessionError;
}

export function subscribeToSession(listener: () => void): () => void {
  listeners.add(listener);
  return () => listeners.delete(listener);
}
