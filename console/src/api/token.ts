// The access token, which lasts as long as the browser tab.

const TOKEN_KEY = "gridse-token";

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);

export function storeToken(token: string): void {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function removeToken(): void {
  sessionStorage.removeItem(TOKEN_KEY);
}

/** Moves the token of a `#token=` fragment from the address bar into session storage. Returns whether there was one. */
export function importFragmentToken(): boolean {
  const token = location.hash.match(/^#token=(.+)/)?.[1];
  if (token === undefined) return false;
  storeToken(token);
  history.replaceState(null, "", location.pathname);
  return true;
}

/** A sign-in proxy replaces the token of each request, so any will do. Returns whether the page is behind one. */
export async function detectSignInProxy(): Promise<boolean> {
  const response = await fetch("v1/session", { redirect: "error" }).catch(() => undefined);
  if (!response?.ok || getToken() !== null) return false;
  storeToken("proxy");
  return true;
}
