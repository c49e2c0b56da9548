"""Map commands and reads through the REST API of a running cluster."""

import base64

import pytest

PUBLIC_KEY = base64.b64encode(bytes(range(32))).decode()


@pytest.fixture(scope="module")
def cluster(open_cluster):
    with open_cluster() as cluster:
        for index in range(8):
            creation = {"type": "daemon.create", "id": index, "host": f"h{index}", "rack": f"r{index // 2}"}
            cluster.apply_command(make_batch([creation | {"weight": 6.82}, {"type": "daemon.mark_in", "id": index}]))
        yield cluster


@pytest.fixture
def member(cluster):
    return cluster.get_running_members()[-1]


def make_batch(commands):
    return {"type": "batch", "commands": list(commands)}


def create_pool(cluster, name, size=3):
    cluster.apply_command({"type": "pool.create", "name": name, "pg_count": 32, "size": size, "failure_domain": "rack"})


def get_error(response):
    return response.status, response.json["error"]["code"], response.json["error"]["field"]


def test_a_dry_run_predicts_the_pgs_that_move(cluster, member):
    def locate_pgs():
        return [set(member.get(f"/v1/placement?pool=moved&pg={pg}").json["daemons"]) for pg in range(32)]

    create_pool(cluster, "moved")
    previous_placements = locate_pgs()
    reweight = {"type": "daemon.reweight", "id": 0, "weight": 100, "force": True}
    preview = member.send_request("POST", "/v1/commands?dry_run=true", reweight).json
    cluster.apply_command(reweight)
    assert preview["moved_pg_count"] == sum(map(set.__ne__, previous_placements, locate_pgs())) > 0
    cluster.apply_command({"type": "pool.delete", "name": "moved", "confirm": "moved"})


def test_an_unsatisfiable_pool_is_readable_reported_and_deletable(cluster, member):
    create_pool(cluster, "wide", size=5)
    assert len(member.get("/v1/placement?pool=wide&object=disk%2F1").json["daemons"]) == 4
    assert "pool_unsatisfiable" in [warning["code"] for warning in member.get("/v1/health").json["warnings"]]
    cluster.apply_command({"type": "pool.delete", "name": "wide", "confirm": "wide"})
    assert get_error(member.get("/v1/pools/wide")) == (404, "not_found", "name")


def test_a_batch_that_becomes_unsafe_changes_nothing(cluster, member):
    response = cluster.resolve_command(make_batch({"type": "daemon.mark_out", "id": index} for index in range(3)))
    assert get_error(response) == (409, "unsafe_change", "id")
    assert response.json["error"]["command_index"] == 2
    assert member.get("/v1/daemons?in=false").json["items"] == []


def test_a_pool_with_many_grants_is_deleted_in_steps(cluster, member):
    create_pool(cluster, "shared")
    grant = {"type": "client.grant", "public_keys": [PUBLIC_KEY], "pools": {"shared": "rw"}}
    for batch_index in range(6):
        cluster.apply_command(make_batch(grant | {"name": f"vm-{batch_index}-{index}"} for index in range(1000)))
    deletion = {"type": "pool.delete", "name": "shared", "confirm": "shared", "force": True}
    cluster.apply_command(deletion | {"type": "pool.revoke_grants"})
    assert len(member.get("/v1/clients?pool=shared&limit=10000").json["items"]) == 1000
    cluster.apply_command(deletion)
    assert member.get("/v1/clients/vm-5-999").json["item"]["pools"] == {}
    cluster.wait_for_convergence()
