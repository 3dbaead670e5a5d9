/** Keeps the bearer token for the life of the tab. Only the server verifies it. */

const STORAGE_KEY = "adrollup.token";

export interface Session {
  token: string;
  advertisers: string[];
  isOperator: boolean;
}

const listeners = new Set<() => void>();
let session = parseSession(sessionStorage.getItem(STORAGE_KEY));
let signOutReason = "";

function parseSession(token: string | null): Session | null {
  try {
    const payload = token?.split(".")[1]?.replaceAll("-", "+").replaceAll("_", "/");
    const claims: { scope?: unknown; advertisers?: unknown[] } = JSON.parse(atob(payload ?? ""));
    return {
      token: token ?? "",
      // A numeric claim above 2^53 has lost digits, so it cannot serve as a default.
      advertisers: (claims.advertisers ?? [])
        .filter((id) => typeof id === "string" || Number.isSafeInteger(id))
        .map(String),
      isOperator: /\b(admin|monitor)\b/.test(String(claims.scope)),
    };
  } catch {
    return null;
  }
}

function setSession(next: Session | null, reason: string): void {
  session = next;
  signOutReason = reason;
  sessionStorage.setItem(STORAGE_KEY, next?.token ?? "");
  for (const listener of listeners) listener();
}

export function signIn(token: string): void {
  setSession(parseSession(token.trim()), "That is not a token.");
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

export function getSignOutReason(): string {
  return signOutReason;
}

export function subscribeToSession(listener: () => void): () => void {
  listeners.add(listener);
  return () => listeners.delete(listener);
}
