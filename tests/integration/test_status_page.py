"""The status page in Chromium."""

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness import wait_until
from harness.subscribers import create_daemon
from harness.tokens import create_token

MARKUP = "<img src=x onerror=alert(1)>"


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.accept_insecure_certs = True
    # Chromium's own sandbox does not start as root, and the page is the only content that it loads.
    for argument in ("--headless", "--no-sandbox", "--disable-dev-shm-usage", "--no-proxy-server"):
        options.add_argument(argument)
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        yield driver


def wait_for_text(browser, element_id, text):
    wait_until(lambda: text in browser.find_element(By.ID, element_id).text, f"{text!r} in #{element_id}")


def test_the_page_follows_the_cluster_and_shows_user_text_as_text(create_cluster, browser):
    cluster = create_cluster("clustermapd-faults", member_count=3)
    member = cluster.members[0]
    token = create_token(cluster, "viewer", "reader")
    create_daemon(cluster, 1, rack="north")
    poison = {"type": "client.revoke", "name": "vm", "inject": {"kind": "throw", "stage": "validate"}}
    member.send_command({"type": "batch", "commands": [poison, MARKUP]})

    browser.get(f"https://127.0.0.1:{member.https_port}/")
    browser.find_element(By.ID, "token").send_keys("wrong\n")
    wait_for_text(browser, "error", "unknown, revoked or expired")
    browser.find_element(By.ID, "token").send_keys(f" {token} \n")
    wait_for_text(browser, "members", "leader")
    wait_for_text(browser, "racks", "north: 0/1 up")
    wait_for_text(browser, "epochs", member.get_status()["hash"][:12])
    wait_for_text(browser, "faults", MARKUP)
    assert browser.find_elements(By.TAG_NAME, "img") == []
    assert token not in browser.page_source + browser.current_url

    cluster.kill_nodes(cluster.members[1:])
    wait_for_text(browser, "summary", "(stale)")
    wait_for_text(browser, "health", "no_quorum")
    member.kill()
    wait_for_text(browser, "error", "does not answer")
