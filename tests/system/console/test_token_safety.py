"""Where the console sends its token, and when it stops using it."""

import pytest
from playwright.sync_api import expect

from cluster.harness import SMALL_SCALE, wait_until

TEMPORARY_TOKEN = "secret-of-the-temporary-token"


@pytest.fixture(scope="module")
def cluster(start_cluster):
    return start_cluster("--demo", *SMALL_SCALE, "--switch-every", 0, "--workers", 2)


def stop_gateway(console, url):
    console.page.route(url + "/**", lambda route: route.abort("connectionrefused"))


@pytest.mark.parametrize("replaced_index", [0, 1])
def test_server_that_replaces_the_gateway_in_use_receives_no_token(console, cluster, replaced_index):
    urls = cluster.read_cluster_file()["gateways"]
    authorizations = []

    def respond_as_unrelated_server(route):
        authorizations.append(route.request.headers.get("authorization"))
        route.fulfill(json={}, headers={"Access-Control-Allow-Origin": "*"})

    console.open_tab("Cluster")
    stop_gateway(console, urls[1 - replaced_index])
    expect(console.get_region("Cluster health")).to_contain_text(
        "gateway" + urls[replaced_index].removeprefix("http://")
    )
    stop_gateway(console, urls[replaced_index])
    expect(console.mode).to_have_text("Service lost")
    console.page.route(urls[replaced_index] + "/**", respond_as_unrelated_server)
    wait_until(lambda: console.mode.is_visible() and len(authorizations) > 5, "the server has received requests")
    assert set(authorizations) == {None}


def test_removed_token_signs_out_an_open_tab(console, cluster):
    config_path = cluster.directory / "cluster.toml"
    config = config_path.read_text()
    config_path.write_text(
        f"{config}\n[[access_token]]\nname = 'guest'\nrole = 'viewer'\nsecret = '{TEMPORARY_TOKEN}'\n"
    )
    headers = {"Authorization": f"Bearer {TEMPORARY_TOKEN}"}
    wait_until(
        lambda: all(cluster.send_request("GET", "/v1/session", index, headers).ok for index in (0, 1)),
        "the token is loaded",
    )
    with console.page.expect_event("load"):
        console.page.goto(f"{console.url}#token={TEMPORARY_TOKEN}")
    expect(console.get_region("Selected bus")).to_be_visible()

    config_path.write_text(config)
    expect(console.banner).to_contain_text("The gateway refused the token")
    expect(console.get_region("Network map")).to_have_count(0)
    assert console.page.evaluate("sessionStorage.length") == 0
    console.page.get_by_label("Access token").fill(console.token)
    console.click_button("Sign in")
    expect(console.mode).to_have_text("Live")


def test_oversized_token_leaves_the_form(console):
    console.click_button("Sign out")
    console.page.get_by_label("Access token").fill("x" * 20_000)
    console.click_button("Sign in")
    expect(console.banner).to_contain_text("The gateway refused the token")
    expect(console.page.get_by_label("Access token")).to_be_visible()


def test_page_ignores_a_query(console):
    console.page.goto(console.url + "?x")
    expect(console.get_region("Selected bus")).to_be_visible()
