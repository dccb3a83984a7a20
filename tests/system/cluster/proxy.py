"""A reverse proxy in front of a cluster's first gateway."""

import contextlib
import http.server
import threading


@contextlib.contextmanager
def run_proxy(cluster, choose_status=lambda _, status: status, path_prefix="", held_posts=None):
    """Yield the proxy's URL. It replies with the status choose_status(method, the gateway's status).

    If `held_posts` is a list, a POST gets 503, and its target is appended to the list instead of being forwarded.
    """

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            headers = {name: self.headers[name] for name in ("Accept", "Authorization", "Content-Type")}
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if held_posts is not None and self.command == "POST":
                held_posts.append(self.path)
                self.send_error(503)
                return
            response = cluster.send_request(
                self.command, self.path.removeprefix(path_prefix), headers=headers, data=body
            )
            with contextlib.suppress(ConnectionError):
                self.send_response(choose_status(self.command, response.status_code))
                for name in {"Content-Type", "Content-Security-Policy", "Referrer-Policy"} & {*response.headers}:
                    self.send_header(name, response.headers[name])
                self.send_header("Content-Length", str(len(response.content)))
                self.end_headers()
                self.wfile.write(response.content)

        do_GET = do_POST = forward_request  # noqa: N815

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}{path_prefix}"
        finally:
            server.shutdown()
