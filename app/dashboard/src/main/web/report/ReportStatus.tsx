import type { ReactNode } from "react";
import { RequestStatus } from "../components/RequestStatus";
import type { ReportQuery } from "./queries";

export function ReportStatus({ query }: { query: ReportQuery }): ReactNode {
  if (!query.progress) return <RequestStatus request={query.request} />;
  return (
    <p className="notice muted" role="status">
      This large report is running in the background: {query.progress}
    </p>
  );
}
