"""The status page in Chromium."""

import base64
import contextlib
import os
import signal

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from harness import wait_until
from harness.agents import Host
from harness.epochs import advance_epoch
from harness.known_issues import is_reached_within
from harness.load import BackgroundLoad
from harness.reporting_fleet import ReportingFleet
from harness.restores import restore_cluster, save_backup
from harness.subscribers import boot_daemon, connect_daemon, create_daemon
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


def open_page(browser, cluster):
    browser.get(f"https://127.0.0.1:{cluster.members[0].https_port}/")
    browser.find_element(By.ID, "token").send_keys(create_token(cluster, "viewer", "reader") + "\n")
    wait_for_text(browser, "members", "127.0.0.1")


def press_enter(browser, key):
    selector = f'[data-key="{key}"] summary'
    (summary,) = wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, selector), f"the element {key}")
    summary.send_keys(Keys.ENTER)
    return summary


def test_the_page_follows_the_cluster_and_shows_user_text_as_text(create_cluster, browser):
    cluster = create_cluster("clustermapd-faults", member_count=3)
    member = cluster.members[0]
    token = create_token(cluster, "viewer", "reader")
    create_daemon(cluster, 1, rack="north")
    poison = {"type": "attribute.set", "scope": "cluster", "key": "note", "value": MARKUP}
    member.send_command(poison | {"inject": {"kind": "throw", "stage": "validate"}})

    browser.get(f"https://127.0.0.1:{member.https_port}/")
    browser.find_element(By.ID, "token").send_keys(f"\u201c{token}\u201d\n")
    wait_for_text(browser, "error", "The token is wrong")
    browser.refresh()
    wait_for_text(browser, "sign-in", "API token")
    browser.find_element(By.ID, "token").send_keys("wrong\n")
    wait_for_text(browser, "error", "unknown, revoked or expired")
    browser.find_element(By.ID, "token").send_keys(f" {token} \n")
    wait_for_text(browser, "members", "leader")
    wait_for_text(browser, "racks", "north: 0/1 up")
    wait_for_text(browser, "propagation", "0/0 subscribers are current")
    wait_for_text(browser, "epochs", member.get_status()["hash"][:12])
    wait_for_text(browser, "faults", MARKUP)
    assert browser.find_elements(By.TAG_NAME, "img") == []
    assert token not in browser.page_source + browser.current_url

    cluster.kill_nodes(cluster.members[1:])
    wait_for_text(browser, "summary", "(stale)")
    wait_for_text(browser, "health", "no_quorum")
    member.kill()
    wait_for_text(browser, "error", "does not answer")


def test_racks_epochs_and_faults_open_to_their_causes(create_cluster, browser):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    (member,) = cluster.members
    connection = connect_daemon(member, 7)
    boot_daemon(member, connection, 7)
    connection.close()
    cluster.apply_command({"type": "daemon.mark_down", "id": 7, "force": True})
    fences = [{"type": "blocklist.add", "address": f"192.0.2.{index}"} for index in range(6)]
    poison = {"type": "client.revoke", "name": "seventh", "inject": {"kind": "abort", "stage": "validate"}}
    member.send_command({"type": "batch", "commands": [*fences, poison]})
    assert member.get("/v1/faults").json["items"][0]["command_index"] == 6
    open_page(browser, cluster)
    wait_for_text(browser, "faults", 'Command 7 of the batch: {"type":"client.revoke","name":"seventh"')
    for _ in range(30):
        member.send_command(fences[0] | {"inject": {"kind": "throw", "stage": "validate"}})
    wait_for_text(browser, "faults", "192.0.2.0")
    wait_for_text(browser, "faults", "seventh")

    press_enter(browser, "rack:rack0")
    since_ms = member.get("/v1/daemons/7").json["item"]["down_since_ms"]
    wait_for_text(browser, "racks", browser.execute_script("return new Date(arguments[0]).toLocaleString()", since_ms))

    # Together these epochs exceed one page.
    keys = [base64.b64encode(os.urandom(32)).decode() for _ in range(8)]
    for number in range(4):
        grant = {"type": "client.grant", "public_keys": keys, "pools": {}}
        grants = [grant | {"name": f"{number}-{index}-{'x' * 100}"} for index in range(1000)]
        epoch = cluster.apply_command({"type": "batch", "commands": grants})["epoch"]
        assert member.get(f"/v1/status?min_epoch={epoch}").status == 200
    epoch = cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3})["epoch"]
    press_enter(browser, f"epoch:{epoch}")
    wait_for_text(browser, "epochs", '"name":"volumes"')
    wait_for_text(browser, "epochs", "admin")


def test_narrow_page_is_readable_and_keeps_focus_and_selection_under_load(create_cluster, browser):
    cluster = create_cluster(member_count=1)
    create_daemon(cluster, 0)
    for flag in ("noout", "noin", "pause"):
        epoch = cluster.apply_command({"type": "flag.set", "flag": flag, "scope": "cluster"})["epoch"]
    metrics = {"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    open_page(browser, cluster)
    code, cause = browser.find_elements(By.CSS_SELECTOR, "#health td")[:2]
    assert "pause" in cause.text and code.find_element(By.TAG_NAME, "span").get_attribute("class") == "bad"
    assert cause.size["width"] > 280 and browser.execute_script("return document.documentElement.scrollWidth") <= 390

    summary = press_enter(browser, f"epoch:{epoch}")
    browser.execute_script("getSelection().selectAllChildren(document.querySelector('#members table'))")
    selected_text = browser.execute_script("return getSelection().toString()")
    with BackgroundLoad(cluster, rate=50):
        script = "return Number(document.querySelector('#epochs details').dataset.key.slice(6))"
        wait_until(lambda: browser.execute_script(script) > epoch + 20, "later epochs on the page")
    assert browser.switch_to.active_element == summary
    assert browser.execute_script("return getSelection().toString()") == selected_text != ""
    script = "return getComputedStyle(document.querySelector('#members').previousElementSibling, '::after').content"
    assert "not updated" in browser.execute_script(script)
    wait_for_text(browser, "epochs", '"flag":"pause"')


def test_page_shows_a_silent_relay_and_that_it_has_not_counted_every_fault(create_cluster, browser):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    (member,) = cluster.members
    poison = {"type": "blocklist.add", "address": "192.0.2.1", "inject": {"kind": "throw", "stage": "validate"}}

    def add_fault_and_count():
        member.send_command(poison)
        return len(member.get("/v1/faults?limit=1000").json["items"])

    while add_fault_and_count() <= 200:
        pass
    with contextlib.closing(connect_daemon(member, 7)):
        open_page(browser, cluster)
        wait_for_text(browser, "faults", "at least 200")
        wait_for_text(browser, "propagation", "/1 subscribers are current")
        for process_id in member.find_process_ids("relay"):
            os.kill(process_id, signal.SIGSTOP)
        wait_for_text(browser, "health", "a relay process of member 1 is silent")
        wait_for_text(browser, "propagation", "0/1 subscribers are current")
        wait_for_text(browser, "propagation", "member-1")


def test_page_names_an_agent_that_has_disappeared(create_cluster, browser):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host0") as host:
        host.attach_client("vm")
        open_page(browser, cluster)
        wait_for_text(browser, "propagation", "1/1 subscribers are current")
        host.agent.stop(signal.SIGKILL)
        wait_for_text(browser, "propagation", "1/2 subscribers are current; unavailable: 1 agent")
        wait_for_text(browser, "propagation", "host0 unavailable")
        assert browser.find_elements(By.CSS_SELECTOR, "#propagation p .warning")


def test_page_blames_only_the_member_that_serves_it(create_cluster, browser):
    cluster = create_cluster(member_count=3)
    open_page(browser, cluster)
    messages = {"replica": "Member 1 has no contact with a majority", "gateway": "This member does not answer. "}
    for role, message in messages.items():
        (process_id,) = cluster.members[0].find_process_ids(role)
        os.kill(process_id, signal.SIGSTOP)
        wait_for_text(browser, "error", message)
        if role == "replica":
            wait_for_text(browser, "propagation", "member member-1 stale")
            assert "relay" not in browser.find_element(By.ID, "propagation").text
        os.kill(process_id, signal.SIGCONT)
        wait_until(lambda: not browser.find_element(By.ID, "error").is_displayed(), "the end of the message")


def test_epoch_is_found_under_load_with_only_its_principals(create_cluster, browser):
    cluster = create_cluster(member_count=1)
    operator_token = create_token(cluster, "carol", "operator")
    open_page(browser, cluster)
    pool = {"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3}
    epoch = cluster.apply_command(pool, token=operator_token)["epoch"]
    create_token(cluster, "later", "reader")

    def list_epochs():
        script = "return [...document.querySelectorAll('#epochs details')].map(details => details.dataset.key)"
        return browser.execute_script(script)

    with BackgroundLoad(cluster, rate=50):
        wait_until(lambda: int(list_epochs()[0].removeprefix("epoch:")) > epoch + 20, "later epochs on the page")
        browser.find_element(By.ID, "epoch-number").send_keys(f"{epoch + 5}\n")
        wait_until(lambda: list_epochs() == [f"epoch:{epoch + 5 - index}" for index in range(5)], "the selected page")
        browser.find_element(By.ID, "older").click()
        press_enter(browser, f"epoch:{epoch}")
        wait_for_text(browser, "epochs", "carol")
        assert "admin" not in browser.find_element(By.ID, "epochs").text
        browser.find_element(By.ID, "pause").click()
        wait_until(lambda: int(list_epochs()[0].removeprefix("epoch:")) > epoch + 20, "the newest epochs again")


def test_warnings_and_lost_quorum_show_despite_flags_selection_and_scrolling(create_cluster, browser):
    cluster = create_cluster("clustermapd-faults", member_count=3)
    for daemon_id in range(50):
        create_daemon(cluster, daemon_id, host=f"host{daemon_id}")
        cluster.apply_command({"type": "flag.set", "flag": "noout", "scope": f"host:host{daemon_id}"})
    open_page(browser, cluster)
    for kind in ("throw", "abort", "throw"):
        fence = {"type": "blocklist.add", "address": "192.0.2.1"}
        cluster.members[0].send_command(fence | {"inject": {"kind": kind, "stage": "validate"}})

    def list_cells(element_id, column):
        script = "return [...document.querySelectorAll(arguments[0])].map(cell => cell.textContent)"
        return browser.execute_script(script, f"#{element_id} td:nth-child({column})")

    wait_until(lambda: list_cells("faults", 2) == ["2", "1"], "the repeated fault first, with its count")
    assert all(step.startswith("clustermapctl fault export pre-") for step in list_cells("faults", 7))
    cluster.members[2].kill()
    wait_until(lambda: "member_unreachable" in list_cells("health", 1)[:3], "that warning before the flags")

    press_enter(browser, "rack:rack0")
    assert browser.find_element(By.CSS_SELECTOR, "#racks th").text == "Host"
    browser.execute_script("getSelection().selectAllChildren(document.querySelector('#summary')); scrollTo(0, 1e6)")
    cluster.members[1].kill()
    wait_for_text(browser, "summary", "not seen by member 1")
    wait_for_text(browser, "error", "no contact with a majority")
    assert browser.execute_script("return scrollY") > 200
    assert browser.execute_script("return document.querySelector('#error').getBoundingClientRect().top") >= 0


def test_paused_list_starts_at_the_first_epoch_of_a_restore(create_cluster, browser, tmp_path):
    cluster = create_cluster(member_count=1)
    restore_cluster(cluster, "--file", save_backup(cluster, tmp_path / "backup"))
    epoch = cluster.apply_command({"type": "blocklist.add", "address": "192.0.2.1"})["epoch"]
    open_page(browser, cluster)
    wait_for_text(browser, "epochs", str(epoch))
    browser.find_element(By.ID, "pause").click()
    wait_for_text(browser, "pause", "Resume")
    assert browser.find_elements(By.CSS_SELECTOR, f'[data-key="epoch:{epoch}"]')


def test_page_shows_what_blocks_a_pg_a_deleted_record_and_a_rare_fault(create_cluster, browser):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    command = {"type": "blocklist.add", "address": "192.0.2.1"}
    for kind in ["abort", *["throw"] * 260]:
        cluster.members[0].send_command(command | {"inject": {"kind": kind, "stage": "validate"}})
    with contextlib.closing(ReportingFleet(cluster)) as fleet:
        open_page(browser, cluster)
        wait_for_text(browser, "faults", '"abort"')
        wait_for_text(browser, "pgs", "No daemon sends status reports.")
        fleet.start_reports()
        wait_for_text(browser, "pgs", "None.")
        cluster.apply_command({"type": "daemon.mark_down", "id": 9, "force": True})
        fleet.pgs = [{"pool_id": 1, "state": "INACTIVE", "blocker_ids": [9]}]
        wait_for_text(browser, "pgs", "a 0 inactive")
        wait_for_text(browser, "pgs", "daemon 9 is down")

        epoch = cluster.apply_command({"type": "override.remove", "pool": "a", "pg": 0, "force": True})["epoch"]
        browser.find_element(By.ID, "epoch-number").send_keys(f"{epoch}\n")
        press_enter(browser, f"epoch:{epoch}")
        wait_for_text(browser, "epochs", "delete override a 0")


def test_page_shows_a_rare_sender_of_a_frequent_fault_and_names_complete_daemons(create_cluster, browser):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    poison = {"type": "blocklist.add", "address": "192.0.2.1", "inject": {"kind": "throw", "stage": "validate"}}
    cluster.members[0].send_command(poison, token=create_token(cluster, "rare-sender", "admin"))
    while len(cluster.members[0].get("/v1/faults?limit=1000").json["items"]) <= 210:
        cluster.members[0].send_command(poison)
    with contextlib.closing(ReportingFleet(cluster)) as fleet:
        fleet.start_reports()
        fleet.pgs = [{"pool_id": 1, "state": "DEGRADED", "complete_daemon_ids": [0]}]
        open_page(browser, cluster)
        wait_for_text(browser, "faults", "rare-sender")
        wait_for_text(browser, "pgs", "daemon 0")


def test_page_lists_an_inactive_pg_before_many_that_are_below_min_size(create_cluster, browser):
    cluster = create_cluster(member_count=1)
    with contextlib.closing(ReportingFleet(cluster)) as fleet:
        fleet.start_reports()
        for name, pg_count, daemon_ids in (("b", 64, [0, 3, 4]), ("c", 1, [0, 1, 2])):
            pool = {"type": "pool.create", "name": name, "pg_count": pg_count, "size": 3, "force": True}
            override = {"type": "override.set", "pool": name, "daemons": daemon_ids, "force": True}
            overrides = [override | {"pg": pg} for pg in range(pg_count)]
            cluster.apply_command({"type": "batch", "commands": [pool, *overrides]})
        fleet.silent_ids = {3, 4}
        for daemon_id in fleet.silent_ids:
            cluster.apply_command({"type": "daemon.mark_down", "id": daemon_id, "force": True})
        degraded = {"pool_id": 2, "state": "DEGRADED", "complete_daemon_ids": [0]}
        fleet.pgs = [*fleet.pgs, *(degraded | {"pg": pg} for pg in range(64)), {"pool_id": 3, "state": "INACTIVE"}]
        open_page(browser, cluster)
        wait_for_text(browser, "pgs", "b 0 degraded, below min_size")
        wait_for_text(browser, "pgs", "c 0 inactive")


def test_paused_agent_of_an_idle_cluster_distorts_no_quantile_and_recovers(create_cluster, browser):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    with Host(cluster, "prompt") as prompt_host, Host(cluster, "paused") as paused_host:
        prompt_host.attach_client("vm0")
        paused_host.attach_client("vm1")
        open_page(browser, cluster)
        paused_host.agent.send_signal(signal.SIGSTOP)

        def get_lag_ms():
            slowest = member.get("/v1/propagation").json["slowest"]
            return max((item["lag_ms"] for item in slowest if item["name"] == "paused"), default=0)

        # An epoch has no probe if it closely follows another.
        wait_until(lambda: advance_epoch(cluster) and get_lag_ms() > 250, "an unanswered probe")
        wait_until(lambda: get_lag_ms() > 15_000, "a lag beyond the period of the quantiles")
        assert member.get("/v1/propagation").json["p99_ms"] == 0
        wait_until(lambda: "at p50" not in browser.find_element(By.ID, "propagation").text, "no quantile on the page")
        paused_host.agent.send_signal(signal.SIGCONT)
        assert is_reached_within(lambda: get_lag_ms() < 250, 12)
