"""`convert ceph`, on the dumps of a Ceph 16 cluster and on edits of them."""

import contextlib
import datetime
import json
import re
import shutil
import subprocess
from collections import Counter

import pytest

from harness import REPOSITORY_DIRECTORY
from harness.clustermapctl import PROGRAM, Clustermapctl

DUMP_DIRECTORY = REPOSITORY_DIRECTORY / "tests/fixtures/ceph-72"
NO_DAEMON = 2**31 - 1
MAPPINGS = {
    pg_id: json.loads(daemons)
    for pg_id, daemons in re.findall(r"^(\d+\.\w+)\t(\[.*\])", (DUMP_DIRECTORY / "pg-mappings.txt").read_text(), re.M)
}


@pytest.fixture
def directory(tmp_path):
    return shutil.copytree(DUMP_DIRECTORY, tmp_path / "dumps")


def convert_dumps(directory, pg_dump="pg-mappings.txt", exit_code=0):
    """Returns the printed file, or the error."""
    options = ["--osd-dump", "osd-dump.json", "--crush-dump", "crush-dump.json", "--pg-dump", pg_dump]
    result = subprocess.run([PROGRAM, "convert", "ceph", *options], cwd=directory, capture_output=True, text=True)
    assert result.returncode == exit_code, result.stderr
    return result.stderr if exit_code else json.loads(result.stdout)


def write_pg_dump(directory, acting_sets):
    """In the layout of `ceph pg dump -f json 2>&1`. The primary of 3.0 is not its first daemon."""
    pgs = [
        {"pgid": pg_id, "up": MAPPINGS[pg_id], "acting": acting, "acting_primary": acting[pg_id == "3.0"]}
        for pg_id, acting in (MAPPINGS | acting_sets).items()
    ]
    (directory / "pg-dump.json").write_text("dumped all\n" + json.dumps({"pg_map": {"pg_stats": pgs}}))


def test_every_pg_keeps_its_pool_id_its_objects_and_its_daemons(create_cluster):
    ctl = Clustermapctl(create_cluster(member_count=1))
    text = json.dumps(convert_dumps(DUMP_DIRECTORY))
    ctl.run_command("apply -", input_text=text)
    ctl.run_command("diff - --prune", input_text=text)
    member = ctl.cluster.members[0]
    pools = {str(pool["id"]): pool for pool in ctl.get_json("pool list")["items"]}
    assert len(MAPPINGS) == 289
    for pg_id, expected_ids in MAPPINGS.items():
        pool_id, pg = pg_id.split(".")
        placement = member.get(f"/v1/placement?pool={pools[pool_id]['name']}&pg={int(pg, 16)}").json
        assert placement["daemons"] == expected_ids, pg_id
    for line in (DUMP_DIRECTORY / "object-mappings.txt").read_text("utf-8").splitlines():
        name, pool_id, pg = re.search(r"object '(.*)' -> (\d+)\.(\w+)", line).groups()
        placement = ctl.get_json(f"placement {pools[pool_id]['name']} --object '{name}'")
        assert placement["pg"] == int(pg, 16) % pools[pool_id]["pg_count"], line
    assert ctl.get_json("pool create next --pg-count 1 --size 3")["status"] == "applied"
    assert ctl.get_json("pool show next")["item"]["id"] == 9


def test_split_before_the_first_boot_moves_no_object(create_cluster):
    ctl = Clustermapctl(create_cluster(member_count=1))
    ctl.run_command("apply -", input_text=json.dumps(convert_dumps(DUMP_DIRECTORY)))
    targets = [f"/v1/placement?consistency=linearizable&pool=volumes&object=object-{index}" for index in range(40)]
    placements = [ctl.cluster.members[0].get(target).json["daemons"] for target in targets]
    ctl.run_command("pool update volumes --pg-count 256")
    assert [ctl.cluster.members[0].get(target).json["daemons"] for target in targets] == placements


def test_pool_with_id_0_and_osds_that_are_being_emptied_keep_their_pgs(create_cluster, directory):
    out_id, weightless_id, _ = MAPPINGS["2.0"]
    osd_dump, crush_dump = (json.loads((directory / f"{name}-dump.json").read_text()) for name in ("osd", "crush"))
    osd_dump["pools"][0]["pool"] = 0
    osd_dump["osds"][out_id] |= {"in": 0, "weight": 0}
    for item in (item for bucket in crush_dump["buckets"] for item in bucket["items"] if item["id"] == weightless_id):
        item["weight"] = 0
    (directory / "osd-dump.json").write_text(json.dumps(osd_dump))
    (directory / "crush-dump.json").write_text(json.dumps(crush_dump))
    file = directory / "pg-mappings.txt"
    file.write_text(file.read_text().replace("\n2.0\t", "\n0.0\t"))
    state = convert_dumps(directory)
    assert state["notes"][-2].endswith(f"until you drain them: osd.{out_id}, osd.{weightless_id}")
    assert state["notes"][-1].endswith("its id 0 becomes 9")
    ctl = Clustermapctl(create_cluster(member_count=1))
    ctl.run_command("apply -", input_text=json.dumps(state))
    assert ctl.cluster.members[0].get("/v1/placement?pool=_mgr&pg=0").json["daemons"] == MAPPINGS["2.0"]


def test_rules_become_the_fields_of_pools_and_the_rest_is_listed():
    state = convert_dumps(DUMP_DIRECTORY)
    fields = ("failure_domain", "device_class", "sites", "copies_per_site")
    assert {pool["name"]: tuple(map(pool.get, fields)) for pool in state["pools"]} == {
        "_mgr": ("rack", "hdd", None, None),
        "volumes": ("rack", "hdd", None, None),
        "vms-ssd": ("site", "ssd", None, None),
        "metro": ("host", "hdd", ["dc1", "dc2"], 2),
        "dc3-local": ("host", "hdd", ["dc3"], None),
        "images": ("host", None, None, None),
        "archive": ("host", "hdd", None, 3),
    }
    for text in ("'.mgr'", "rule ssd_primary", "192.0.2.7", "osd.2", "noscrub", "quota_max_objects"):
        assert any(text in note for note in state["notes"]), text


def test_pg_dump_keeps_the_acting_sets_and_fills_their_gaps(create_cluster, directory):
    shards = [NO_DAEMON, *MAPPINGS["8.0"][1:]]
    write_pg_dump(directory, {"3.1": [0, 4, 8], "3.2": MAPPINGS["3.2"][:2], "8.0": shards})
    state = convert_dumps(directory, "pg-dump.json")
    ctl = Clustermapctl(create_cluster(member_count=1))
    ctl.run_command("apply -", input_text=json.dumps(state))
    ctl.run_command("diff -", input_text=json.dumps(state))
    keys = [("volumes", 0), ("volumes", 1), ("volumes", 2), ("archive", 0)]
    daemons = {(pool, pg): ctl.get_json(f"placement {pool} --pg {pg}")["daemons"] for pool, pg in keys}
    assert (daemons["volumes", 0], daemons["volumes", 1]) == ([12, 30, 44], [0, 4, 8])
    assert daemons["volumes", 2][:2] == MAPPINGS["3.2"][:2] and daemons["archive", 0][1:] == shards[1:]
    hosts = {daemon["id"]: daemon["host"] for daemon in state["daemons"]}
    assert [len({hosts[item] for item in daemons[key]}) for key in [("volumes", 2), ("archive", 0)]] == [3, 9]
    assert len({state["daemons"][item]["rack"] for item in daemons["volumes", 2]}) == 3
    sites = {item["rack"]: item["site"] for item in state["racks"]}
    assert set(Counter(sites[state["daemons"][item]["rack"]] for item in daemons["archive", 0]).values()) == {3}
    assert [note.split(": ")[-1] for note in state["notes"] if "lack a copy" in note] == ["3.2", "8.0"]


def test_shards_of_a_failed_host_get_daemons_by_the_rule(create_cluster, directory):
    daemons = convert_dumps(directory)["daemons"]
    failed_ids = {item["id"] for item in daemons if item["host"] == daemons[MAPPINGS["8.0"][0]]["host"]}
    shards = {pg_id: ids for pg_id, ids in MAPPINGS.items() if pg_id.startswith("8.")}
    shards = {pg_id: [NO_DAEMON if item in failed_ids else item for item in ids] for pg_id, ids in shards.items()}
    write_pg_dump(directory, shards)
    state = convert_dumps(directory, "pg-dump.json")
    ctl = Clustermapctl(create_cluster(member_count=1))
    ctl.run_command("apply -", input_text=json.dumps(state))
    sites = {item["rack"]: item["site"] for item in state["racks"]}
    for pg in range(len(shards)):
        ids = ctl.cluster.members[0].get(f"/v1/placement?consistency=linearizable&pool=archive&pg={pg}").json["daemons"]
        assert set(Counter(sites[daemons[item]["rack"]] for item in ids).values()) == {3}, pg


def test_hosts_directly_under_the_root_share_a_rack(directory):
    dump = json.loads((directory / "crush-dump.json").read_text())
    hosts = [bucket for bucket in dump["buckets"] if bucket["type_name"] == "host" and "~" not in bucket["name"]]
    root = {"id": -999, "name": "default", "type_name": "root", "items": [{"id": host["id"]} for host in hosts]}
    steps = [{"op": "take", "item_name": "default"}, {"op": "chooseleaf_firstn", "num": 0, "type": "host"}]
    dump |= {"buckets": [*hosts, root], "rules": [rule | {"steps": steps} for rule in dump["rules"]]}
    (directory / "crush-dump.json").write_text(json.dumps(dump))
    state = convert_dumps(directory)
    assert state["racks"] == [] and {daemon["rack"] for daemon in state["daemons"]} == {"default-rack"}
    assert {(pool["failure_domain"], pool["device_class"]) for pool in state["pools"]} == {("host", None)}


def test_wrong_or_inconsistent_dumps_are_refused(directory):
    assert "osd-dump.json is not the output of `ceph pg dump" in convert_dumps(directory, "osd-dump.json", 2)
    write_pg_dump(directory, {"3.1": [0, 4, 99]})
    assert "PG 3.1 is on osd.99" in convert_dumps(directory, "pg-dump.json", 2)
    write_pg_dump(directory, {"8.0": MAPPINGS["8.0"][:4]})
    assert "PG 8.0 has fewer than 5 daemons" in convert_dumps(directory, "pg-dump.json", 2)
    file = directory / "pg-mappings.txt"
    file.write_text(re.sub(r"\n4\.1f\t.*", "", file.read_text()))
    assert "lacks PG 4.1f" in convert_dumps(directory, exit_code=2)
    shutil.copy(directory / "osd-dump.json", directory / "crush-dump.json")
    assert "crush-dump.json is not the output of `ceph osd crush dump" in convert_dumps(directory, exit_code=2)


@pytest.mark.parametrize("pg_id", ["3.80", "99.0"])
def test_pg_that_the_osd_dump_lacks_is_rejected(directory, pg_id):
    with open(directory / "pg-mappings.txt", "a") as file:
        file.write(f"{pg_id}\t[1,20,40]\t1\n")
    assert f"the OSD dump lacks PG {pg_id};" in convert_dumps(directory, exit_code=2)


@contextlib.contextmanager
def edit_dump(directory, name):
    file = directory / f"{name}-dump.json"
    yield (dump := json.loads(file.read_text()))
    file.write_text(json.dumps(dump))


def find_pool(pools, name):
    return next(pool for pool in pools if name in (pool.get("name"), pool.get("pool_name")))


def has_note(state, text):
    return any(text in note for note in state["notes"])


def add_bucket(dump, type_name, name, item_names):
    ids = {bucket["name"]: bucket["id"] for bucket in dump["buckets"]}
    items = [{"id": ids[item_name], "weight": 0x10000} for item_name in item_names]
    dump["buckets"].insert(0, {"id": min(ids.values()) - 1, "name": name, "type_name": type_name, "items": items})


def test_snapshot_ids_exceed_those_of_ceph(create_cluster):
    ctl = Clustermapctl(create_cluster(member_count=1))
    ctl.run_command("apply -", input_text=json.dumps(convert_dumps(DUMP_DIRECTORY)))
    assert ctl.get_json("snapshot allocate volumes")["snapshot_ids"] == [2**40 + 1]
    ctl.run_command("snapshot remove images 40 --yes")
    assert ctl.get_json("snapshot allocate images --min-id 41")["snapshot_ids"] == [2**40 + 1]
    ctl.run_command("pool create native --pg-count 1 --size 3")
    assert ctl.get_json("snapshot allocate native")["snapshot_ids"] == [1]


def test_fences_of_addresses_and_the_full_ratios_are_kept(create_cluster, directory):
    expiry = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1)).strftime("%Y-%m-%dT%H:%M:%S.%f%z")
    with edit_dump(directory, "osd") as dump:
        dump["blocklist"] = dict.fromkeys(["192.0.2.1:0/0", "[2001:db8::1]:0/0", "192.0.2.7:6801/12"], expiry)
        dump |= {"range_blocklist": {"198.51.100.0:0/24": expiry}, "flags": "pausewr"}
        dump |= {"full_ratio": 0.97000003, "backfillfull_ratio": 0.926}
    state = convert_dumps(directory)
    for text in ("daemons boot: 192.0.2.7:6801/12", "0.926 becomes 93%", "pausewr becomes pause", "0x1f"):
        assert has_note(state, text), text
    ctl = Clustermapctl(create_cluster(member_count=1))
    ctl.run_command("apply -", input_text=json.dumps(state))
    addresses = {item["address"] for item in ctl.get_json("blocklist list")["items"]}
    assert addresses == {"192.0.2.1", "2001:db8::1", "198.51.100.0/24"}
    thresholds = json.loads(ctl.run_command("export").stdout)["capacity_thresholds"]
    assert thresholds == [{"nearly_full_percent": 85, "move_limit_percent": 93, "full_percent": 97}]


def test_dumps_of_jewel(directory):
    with edit_dump(directory, "osd") as dump:
        for name in ("full_ratio", "backfillfull_ratio", "nearfull_ratio", "blocklist", "stretch_mode"):
            del dump[name]
        dump["blacklist"] = {"192.0.2.1:0/0": "2017-03-07 08:55:53.301911"}
        for pool in dump["pools"]:
            pool["crush_ruleset"] = pool.pop("crush_rule") + 10
    with edit_dump(directory, "crush") as dump:
        dump["devices"] = [{"id": item["id"], "name": item["name"]} for item in dump["devices"]]
        for rule in dump["rules"]:
            rule["ruleset"] += 10
            rule["steps"] = json.loads(re.sub(r"~\w+", "", json.dumps(rule["steps"])))
        dump["rules"].insert(0, dump["rules"][1] | {"rule_id": 99, "ruleset": 10, "max_size": 2})
    write_pg_dump(directory, {})
    pg_map = json.loads((directory / "pg-dump.json").read_text().removeprefix("dumped all"))["pg_map"]
    (directory / "pg-dump.json").write_text(json.dumps(pg_map | {"full_ratio": 0.8, "near_full_ratio": 0.7}))
    state = convert_dumps(directory, "pg-dump.json")
    assert [find_pool(state["pools"], name)["failure_domain"] for name in ("volumes", "vms-ssd")] == ["rack", "site"]
    assert state["capacity_thresholds"] == [{"full_percent": 80, "move_limit_percent": 80, "nearly_full_percent": 70}]
    assert state["blocklist"] == [{"address": "192.0.2.1/32", "expires_at_ms": 1488920153302}]


def test_scores_that_are_not_finite(directory):
    file = directory / "osd-dump.json"
    scores = '"read_balance": {"a":inf, "b": -nan, "c": nan\n}, "pool_name"'
    file.write_text("dumped osdmap\n" + file.read_text().replace('"pool_name"', scores))
    assert convert_dumps(directory) == convert_dumps(DUMP_DIRECTORY)


def test_host_below_several_roots_keeps_its_rack(directory):
    expected = convert_dumps(DUMP_DIRECTORY)
    hosts = [expected["daemons"][index]["host"] for index in (0, 70)]
    with edit_dump(directory, "crush") as dump:
        add_bucket(dump, "root", "archive", hosts)
    assert convert_dumps(directory) == expected
    with edit_dump(directory, "crush") as dump:
        add_bucket(dump, "rack", "other-rack", hosts)
    state = convert_dumps(directory)
    assert state["daemons"] == expected["daemons"] and has_note(state, "are in several racks")


@pytest.mark.parametrize(
    "new_names",
    [{"host": "node", "rack": "cabinet", "datacenter": "building"}, {"rack": "datacenter", "datacenter": "rack"}],
    ids=["custom", "inverted"],
)
def test_tree_orders_the_bucket_types(directory, new_names):
    file = directory / "crush-dump.json"
    file.write_text(re.sub(r'"(\w+)"', lambda match: f'"{new_names.get(match[1], match[1])}"', file.read_text()))
    state, expected = convert_dumps(directory), convert_dumps(DUMP_DIRECTORY)
    assert state | {"notes": []} == expected | {"notes": []}
    assert has_note(state, f"type {new_names['rack']} become racks")


@pytest.mark.parametrize(
    "steps, expected_fields, expected_notes",
    [
        ("dc1 3:host; dc2 1:host", ("host", ["dc1", "dc2"], 3), ["(3 in dc1, 1 in dc2)", "primary need not be in dc1"]),
        ("dc1 1:host; dc2 -1:host", ("host", ["dc1", "dc2"], 3), ["(1 in dc1, 3 in dc2)", "primary"]),
        ("dc1 0:host; dc2 0:host", ("host", ["dc1"], None), []),
        ("dc1 2:rack; dc2 2:host", ("host", ["dc1", "dc2"], 2), ["different failure domains", "primary"]),
        ("default 2:datacenter 2:rack 1:host", ("rack", None, 2), ["more sites than 2"]),
        ("default 1:datacenter 0:host", ("host", None, None), ["more sites than 1"]),
        ("default 2:rack 2:host", ("host", None, None), ["2 copies in each rack"]),
        ("default 0:room", ("rack", None, None), ["failure domain room becomes rack"]),
        ("default 4:host 1:osd", ("host", None, None), []),
        ("default 2:host 2:osd", ("host", None, None), ["2 copies in each host", "osd becomes host"]),
        ("default 3:host", ("host", None, None), ["only 3 of 4 copies"]),
        ("osd.0; default 0:host", ("host", None, None), ["become one"]),
    ],
)
def test_rule_keeps_or_lists_each_property(directory, steps, expected_fields, expected_notes):
    with edit_dump(directory, "crush") as dump:
        rule = dump["rules"][2] = dump["rules"][2] | {"steps": []}
        for item_name, *choices in map(str.split, steps.split(";")):
            rule["steps"].append({"op": "take", "item_name": item_name})
            for count, type_name in (choice.split(":") for choice in choices):
                rule["steps"].append({"op": "choose_firstn", "num": int(count), "type": type_name})
            rule["steps"].append({"op": "emit"})
    state = convert_dumps(directory)
    pool = find_pool(state["pools"], "metro")
    assert tuple(map(pool.get, ("failure_domain", "sites", "copies_per_site"))) == expected_fields
    notes = [note for note in state["notes"] if note.startswith("pool metro, rule")]
    assert len(notes) == len(expected_notes) and all(map(str.__contains__, notes, expected_notes)), notes


def test_stretch_mode_is_listed(directory):
    with edit_dump(directory, "osd") as dump:
        find_pool(dump["pools"], "metro")["peering_crush_bucket_count"] = 2
    notes = convert_dumps(directory)["notes"]
    assert [note.split(":")[0] for note in notes if "stretch mode" in note] == ["pool metro"]


@pytest.mark.parametrize(
    "profile, expected",
    [
        ({"plugin": "shec", "k": "5", "m": "4", "c": "2"}, {"k": 7, "m": 2}),
        ({"plugin": "lrc", "k": "4", "m": "2", "l": "2"}, {"k": 7, "m": 2}),
        ({"plugin": "lrc", "layers": "[]"}, "does not tell how many lost shards"),
        ({"plugin": "isa", "k": "2", "m": "2"}, "differs from k + m"),
    ],
)
def test_erasure_code_tolerates_no_more_losses_than_in_ceph(directory, profile, expected):
    with edit_dump(directory, "osd") as dump:
        dump["erasure_code_profiles"]["k5m4"] = profile
    if isinstance(expected, str):
        assert expected in convert_dumps(directory, exit_code=2)
    else:
        pool = find_pool(convert_dumps(directory)["pools"], "archive")
        assert (pool["erasure"], pool["min_size"]) == (expected, expected["k"])


@pytest.mark.parametrize("pg_state", ["down", "incomplete", "unknown", "peering", "active+recovery_unfound+degraded"])
def test_pg_whose_data_may_be_elsewhere_is_refused(directory, pg_state):
    write_pg_dump(directory, {})
    file = directory / "pg-dump.json"
    file.write_text(file.read_text().replace('"pgid": "3.1",', f'"pgid": "3.1", "state": "{pg_state}",'))
    assert f"outside their acting sets: 3.1 ({pg_state})" in convert_dumps(directory, "pg-dump.json", 2)


def test_devices_need_no_names(directory):
    expected = convert_dumps(directory)
    crush_dump = json.loads((directory / "crush-dump.json").read_text())
    for device in crush_dump["devices"]:
        del device["name"]
    (directory / "crush-dump.json").write_text(json.dumps(crush_dump))
    assert convert_dumps(directory) == expected
