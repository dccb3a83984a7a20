"""The console's request hedging, with a mock of fetch."""

from .script_runner import run_script

# The first gateway sends the headers of a 404 and no body. The second sends a 200, and its body after that abort.
LATE_REFUSAL_SCRIPT = """
globalThis.location = { href: "http://first.invalid/" };
globalThis.sessionStorage = { getItem: () => "token" };
globalThis.fetch = async (url, { signal }) => {
  if (url.endsWith("identity.json")) return new Response('{"cluster_id": "1"}');
  const status = url.startsWith(location.href) ? 404 : 200;
  const start = (stream) => {
    signal.addEventListener("abort", () => stream.error(signal.reason));
    if (status === 200) setTimeout(() => {
      if (signal.aborted) return;
      stream.enqueue(new TextEncoder().encode('"complete"'));
      stream.close();
    });
  };
  return new Response(new ReadableStream({ start }), { status });
};
const client = await import("./client.mjs");
await client.enableFailover([location.href, "http://second.invalid/"]);
console.log(await client.getJson("status"), client.gatewayUrls.value[0]);
"""


def test_late_refusal_of_an_aborted_attempt_does_not_cancel_the_selected_response(tmp_path):
    assert run_script(LATE_REFUSAL_SCRIPT, tmp_path, "src/api/client.ts") == "complete http://second.invalid/\n"
