"""Mock gateways that record what a client sends, and publish a flat voltage profile."""

import contextlib
import json
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

TOKEN = "mock-token"
CHANGES_PER_PAGE = 2


class MockCluster:
    """The state that all gateways share."""

    def __init__(self, bus_ids):
        self.bus_ids = bus_ids
        self.changes_by_request_id = {}
        self.estimate_delay_s = 0
        self.estimate_overrides = {}

    def get_topology_page(self, after_version):
        changes = enumerate(self.changes_by_request_id.values(), start=1)
        page = [{"topology_version": version, **change} for version, change in changes if version > after_version]
        return {"changes": page[:CHANGES_PER_PAGE], "latest_topology_version": len(self.changes_by_request_id)}

    def get_estimate(self, snapshot_id):
        time.sleep(self.estimate_delay_s)
        row = {"u_pu": 1, "u_angle": 1, "u_sigma_pu": 1, "zone_id": 1, "status": "estimated"}
        return {
            "snapshot_id": snapshot_id,
            "topology_version": 0,
            "status": "published",
            "missing_streams": [],
            "zones": [{"id": 1, "status": "fresh", "suspect": False}],
            "buses": {"id": self.bus_ids, **{key: [value] * len(self.bus_ids) for key, value in row.items()}},
        } | self.estimate_overrides


class MockGateway(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, cluster):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.cluster = cluster
        self.frames = {}  # body by (snapshot ID, stream)
        self.frame_delays_ms = {}  # by stream, of its last frame
        self.batches = []  # bodies
        self.frame_status = 202
        self.is_available = True
        self.response_delay_s = 0
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def route_request(self, path, body):
        """Returns the status and the JSON document of the response."""
        time.sleep(self.response_delay_s)
        if not self.is_available:
            return 503, {}
        if match := re.fullmatch(r"/v1/snapshots/(\d+)/streams/(.+)", path):
            self.frames[int(match[1]), match[2]] = body
            self.frame_delays_ms[match[2]] = 1000 * time.time() - int(match[1])
            return self.frame_status, {}
        if re.fullmatch(r"/v1/snapshots/\d+/streams", path):
            self.batches.append(body)
            return self.frame_status, {}
        if path == "/v1/topology/changes":
            change = json.loads(body)
            return 200, self.cluster.changes_by_request_id.setdefault(change["request_id"], change)
        if match := re.match(r"/v1/topology/changes\?after=(\d+)", path):
            return 200, self.cluster.get_topology_page(int(match[1]))
        if path == "/v1/topology/latest/states":
            version = len(self.cluster.changes_by_request_id)
            return 200, {"topology_version": version, "model_version": version, "element_ids": [], "update": {}}
        if match := re.match(r"/v1/estimates/(\d+)", path):
            return 200, self.cluster.get_estimate(int(match[1]))
        return (200 if path == "/readyz" else 404), {}


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def handle(self):
        with contextlib.suppress(ConnectionError):  # the client exits without waiting for second copies
            super().handle()

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        is_authorized = self.headers["Authorization"] == f"Bearer {TOKEN}"
        status, document = self.server.route_request(self.path, body) if is_authorized else (401, {})
        content = json.dumps(document).encode()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def do_POST(self):
        self.do_GET()
