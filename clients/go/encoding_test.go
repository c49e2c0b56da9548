package clustermap

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
)

func TestQueryKeepsBytesThatAreNotUTF8(t *testing.T) {
	values := encodeQuery(GetPlacementQuery{Pool: "volumes", Object: Pointer("caf\xe9")})
	requireEqual(t, values.Encode(), "object=caf%E9&pool=volumes")
	values = encodeQuery(&WaitForBarrierQuery{Epoch: 1 << 60, Pool: []string{"a", "b"}})
	requireEqual(t, values.Encode(), "epoch=1152921504606846976&pool=a&pool=b")
}

func TestInvalidRequestIsNotSent(t *testing.T) {
	cluster := startMockCluster(t, func(_ http.ResponseWriter, request *http.Request) { t.Errorf("sent %s", request.URL) })
	requireMessage := func(err error, expected string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("error %v, expected %q", err, expected)
		}
	}
	_, err := cluster.SubmitCommand(cluster.ctx, Batch{Commands: Commands{AttributeSet{Value: "caf\xe9"}}}, "")
	requireMessage(err, "not UTF-8")
	_, err = cluster.SubmitCommand(cluster.ctx, ClientGrant{Pools: map[string]Access{"\xff": AccessRw}}, "")
	requireMessage(err, "not UTF-8")
	_, err = cluster.GetClient(cluster.ctx, "", GetClientQuery{})
	requireMessage(err, "is empty")
	query := ListEpochsQuery{Since: Pointer[int64](2), Cursor: Pointer("2")}
	requireMessage(cluster.WatchEpochs(cluster.ctx, query, nil), "query.Cursor")
}

func TestPlannedCommandsAreSubmittedUnchanged(t *testing.T) {
	const commands = `[{"type":"override.set","pool":"a","pg":1,"daemons":[1,2,3],"later_field":1}]`
	cluster := startMockCluster(t, makeHandler(200, `{"commands":`+commands+`}`))
	plan, err := cluster.PlanBalance(cluster.ctx, PlanBalanceQuery{})
	requireSuccess(t, err)
	data, err := json.Marshal(Batch{Commands: plan.Commands})
	requireSuccess(t, err)
	requireEqual(t, string(data), `{"type":"batch","commands":`+commands+`}`)
}
