package clustermap

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
)

func TestListIsConsistentAndIsRepeatedAfterTrimming(t *testing.T) {
	formatChange := func(name string, version int) string {
		if version == 0 {
			return fmt.Sprintf(`{"name":%q,"operation":"delete","item":null}`, name)
		}
		return fmt.Sprintf(`{"name":%q,"operation":"put","item":{"name":%q,"version":%d}}`, name, name, version)
	}
	steps := []struct {
		parameter, value string
		status           int
		body             string
	}{
		{"cursor", "", 200, `{"epoch":10,"next_cursor":"c","items":[{"name":"vm-a","version":1},{"name":"vm-b","version":2}]}`},
		{"cursor", "c", 200, `{"epoch":12,"next_cursor":null,"items":[{"name":"vm-c","version":12}]}`},
		{"since", "11", 200, `{"next_cursor":"12","items":[{"epoch":11,"changes":[` + formatChange("vm-a", 0) + `,` +
			formatChange("vm-c", 11) + `]}]}`},
		{"since", "12", 200, `{"next_cursor":"20","items":[{"epoch":12,"changes":[` + formatChange("vm-c", 12) +
			`]},{"epoch":13,"changes":[` + formatChange("vm-b", 0) + `]}]}`},
		{"kind", "pool", 200, `{"next_cursor":"20","items":[]}`},
		{"since", "20", 410, `{"error":{"code":"trimmed","message":""}}`},
		{"cursor", "", 200, `{"epoch":90,"next_cursor":null,"items":[]}`},
	}
	remainingSteps := make(chan int, len(steps))
	for index := range steps {
		remainingSteps <- index
	}
	cluster := startMockCluster(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/livez" {
			makeHandler(200, "{}")(writer, request)
			return
		}
		step := steps[<-remainingSteps]
		if actual := request.URL.Query().Get(step.parameter); actual != step.value {
			t.Errorf("%s is %q, expected %q", step.parameter, actual, step.value)
		}
		makeHandler(step.status, step.body)(writer, request)
	})
	errDone := errors.New("done")
	var updates []Update[ClientItem]
	err := ListAndWatch(cluster.ctx, cluster.Client, SelectClients("vm-"), func(update Update[ClientItem]) error {
		if updates = append(updates, update); update.Epoch == 90 {
			return errDone
		}
		return nil
	})
	requireEqual(t, err, errDone)
	requireEqual(t, updates, []Update[ClientItem]{
		{12, true, map[string]*ClientItem{"vm-b": {Name: "vm-b", Version: 2}, "vm-c": {Name: "vm-c", Version: 12}}},
		{13, false, map[string]*ClientItem{"vm-b": nil}},
		{90, true, map[string]*ClientItem{}},
	})
}
