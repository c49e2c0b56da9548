"""`convert ceph`, on the dumps of a Ceph 16 cluster and on edits of them."""

import json
import re
import shutil
import subprocess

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


def test_pg_dump_keeps_the_acting_sets_and_fills_their_gaps(directory):
    shards = [NO_DAEMON, *MAPPINGS["8.0"][1:]]
    write_pg_dump(directory, {"3.1": [0, 4, 8], "3.2": MAPPINGS["3.2"][:2], "8.0": shards})
    state = convert_dumps(directory, "pg-dump.json")
    daemons = {(item["pool"], item["pg"]): item["daemons"] for item in state["overrides"]}
    assert (daemons["volumes", 0], daemons["volumes", 1]) == ([12, 30, 44], [0, 4, 8])
    assert daemons["volumes", 2][:2] == MAPPINGS["3.2"][:2] and daemons["archive", 0][1:] == shards[1:]
    hosts = {daemon["id"]: daemon["host"] for daemon in state["daemons"]}
    assert [len({hosts[item] for item in daemons[key]}) for key in [("volumes", 2), ("archive", 0)]] == [3, 9]
    assert [note.split(": ")[-1] for note in state["notes"] if "lack a copy" in note] == ["3.2", "8.0"]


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
