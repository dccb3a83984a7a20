import { useEffect, useRef } from "preact/hooks";
import { endSession, signIn } from "../state/session";
import { Brand } from "./Header";

export function SignIn({ isLoading, error }: { isLoading: boolean; error?: string }) {
  const input = useRef<HTMLInputElement>(null);
  useEffect(() => input.current?.focus(), [isLoading]);
  const submitToken = (event: Event) => {
    event.preventDefault();
    signIn(input.current?.value.trim() ?? "");
  };
  return (
    <form class="sign-in" onSubmit={submitToken}>
      <Brand />
      {isLoading ? (
        <>
          <p>Loading the network…</p>
          {error && (
            <button type="button" onClick={endSession}>
              Sign out
            </button>
          )}
        </>
      ) : (
        <>
          <label for="token">Access token</label>
          <input
            id="token"
            ref={input}
            type="password"
            pattern="[ -~]+"
            title="ASCII characters only"
            autocomplete="off"
            required
          />
          <p class="muted">
            The token is in <code>cluster.json</code>, in the cluster's data directory.
          </p>
          <button type="submit" class="primary">
            Sign in
          </button>
        </>
      )}
      {error && (
        <p class="error" role="alert">
          {error}
        </p>
      )}
    </form>
  );
}
