"""A headless Chromium, and clusters for it to display."""

import contextlib
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from cluster.harness import TIMEOUT_S, Supervisor, reserve_ports

from .console_page import ConsolePage


@pytest.fixture(scope="module")
def browser():
    executable = shutil.which("chromium")
    assert executable, "chromium is not on PATH; run scripts/build.sh --with-tests"
    expect.set_options(timeout=TIMEOUT_S * 1000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable, args=["--disable-gpu", "--disable-quic"])


@pytest.fixture(scope="module")
def start_cluster(gridse_binary, tmp_path_factory):
    """A function that runs `gridse up` with further arguments until the module's last test ends."""
    with contextlib.ExitStack() as stack:

        def run_up(*arguments):
            directory = tmp_path_factory.mktemp("cluster")
            command = ["up", "--data-dir", directory, "--base-port", stack.enter_context(reserve_ports()), *arguments]
            cluster = stack.enter_context(contextlib.closing(Supervisor(gridse_binary, directory, command)))
            cluster.wait_until_ready()
            return cluster

        yield run_up


@pytest.fixture
def open_console(browser, tmp_path):
    """A context manager for a signed-in console. Fails on a script error or a possible leak of the token."""

    @contextlib.contextmanager
    def open_page(cluster, proxy_url=None):
        # The browser does not have the cluster's certificate authority.
        options = {"viewport": {"width": 1440, "height": 900}, "timezone_id": "UTC", "ignore_https_errors": True}
        allowed_urls = [proxy_url] if proxy_url else cluster.read_cluster_file()["gateways"]
        with browser.new_context(**options) as context:
            page, errors, requests = context.new_page(), [], []
            page.set_default_timeout(TIMEOUT_S * 1000)
            page.on("pageerror", lambda error: errors.append(error))
            page.on("console", lambda entry: "Content Security Policy" in entry.text and errors.append(entry.text))
            page.on("request", lambda request: requests.append((request.url, request.headers.get("referer"))))
            console = ConsolePage(page, cluster, tmp_path)
            page.goto(f"{allowed_urls[0]}/#token={console.token}")
            expect(console.get_region("Selected bus")).to_be_visible()
            yield console
            page.unroute_all(behavior="ignoreErrors")
        assert errors == []
        for url, referrer in requests:
            assert url.startswith(tuple(f"{allowed_url}/" for allowed_url in allowed_urls))
            assert console.token not in url.partition("#")[0]
            assert not referrer

    return open_page


@pytest.fixture
def console(open_console, cluster):
    """A console of the module's `cluster`."""
    with open_console(cluster) as page:
        yield page
