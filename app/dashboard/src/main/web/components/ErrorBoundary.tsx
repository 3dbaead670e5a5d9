import { Component, type ReactNode } from "react";

interface Properties {
  /** A change of this value renders the children again. */
  resetKey: string;
  children: ReactNode;
}

/** Shows a rendering error, such as that of a malformed link, in place of its children. */
export class ErrorBoundary extends Component<Properties, { error?: Error }> {
  override state: { error?: Error } = {};

  static getDerivedStateFromError(error: Error): { error: Error } {
    return { error };
  }

  override componentDidUpdate(previous: Properties): void {
    if (this.state.error && previous.resetKey !== this.props.resetKey)
      this.setState({ error: undefined });
  }

  override render(): ReactNode {
    if (!this.state.error) return this.props.children;
    return (
      <p className="notice error" role="alert">
        This link cannot be shown: {this.state.error.message}.{" "}
        <a href="/">Open the default report</a>
      </p>
    );
  }
}
