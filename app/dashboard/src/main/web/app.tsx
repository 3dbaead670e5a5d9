import { QueryClient, QueryClientProvider } from "@tanstack/react-query";
import { type ReactNode, useSyncExternalStore } from "react";
import { createRoot } from "react-dom/client";
import { consumeTokenFragment, getSession, signOut, subscribeToSession } from "./api/session";
import { ErrorBoundary } from "./components/ErrorBoundary";
import { SignIn } from "./components/SignIn";
import { navigateTo, useQueryString } from "./navigation";
import { OperationsPage } from "./operations/OperationsPage";
import { ReportPage } from "./report/ReportPage";
import "./styles.css";

function Application(): ReactNode {
  const session = useSyncExternalStore(subscribeToSession, getSession);
  const queryString = useQueryString();
  const parameters = new URLSearchParams(queryString);
  const currentPage = parameters.get("page") ?? "reports";
  const openPage = (page: string): void => {
    parameters.set("page", page);
    navigateTo(parameters);
  };
  return (
    <>
      <header>
        <h1>adrollup</h1>
        <nav className="grow">
          {session?.isOperator &&
            ["reports", "operations"].map((page) => (
              <button
                key={page}
                type="button"
                aria-current={page === currentPage}
                onClick={() => openPage(page)}
              >
                {page}
              </button>
            ))}
        </nav>
        {session && (
          <button type="button" onClick={() => signOut()}>
            Sign out
          </button>
        )}
      </header>
      <main>
        {session ? (
          <ErrorBoundary resetKey={queryString}>
            {currentPage === "operations" ? <OperationsPage /> : <ReportPage session={session} />}
          </ErrorBoundary>
        ) : (
          <SignIn />
        )}
      </main>
    </>
  );
}

consumeTokenFragment();
addEventListener("hashchange", consumeTokenFragment);
const queryClient = new QueryClient({ defaultOptions: { queries: { networkMode: "always" } } });
createRoot(document.getElementById("root") as HTMLElement).render(
  <QueryClientProvider client={queryClient}>
    <Application />
  </QueryClientProvider>,
);
