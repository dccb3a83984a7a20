import "uplot/dist/uPlot.min.css";
import "./styles/base.css";
import "./styles/layout.css";
import "./styles/map.css";
import "./styles/widgets.css";
import "./styles/alarms.css";
import { render } from "preact";
import { detectSignInProxy, getToken, importFragmentToken } from "./api/token";
import { App } from "./shell/App";
import { startSession } from "./state/session";

// Opening a sign-in link in a tab that already shows the console changes only the fragment.
addEventListener("hashchange", () => {
  if (importFragmentToken()) location.reload();
});

importFragmentToken();
if (getToken() !== null) void startSession();
else void detectSignInProxy().then((isPresent) => (isPresent ? startSession() : undefined));
render(<App />, document.body);
