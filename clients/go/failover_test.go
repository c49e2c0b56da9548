package clustermap

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const (
	appliedBody = `{"status":"applied","request_id":"id","epoch":7,"final":true}`
	refusedBody = `{"status":"refused","final":false,"error":{"code":"permission_denied","message":"no"}}`
)

var sampleCommand = FlagSet{Flag: FlagNameNoout, Scope: "cluster"}

func requireClass(t *testing.T, err, expected error) *RequestError {
	t.Helper()
	var requestError *RequestError
	if !errors.As(err, &requestError) || !errors.Is(err, expected) {
		t.Fatalf("error %v, expected the class %v", err, expected)
	}
	return requestError
}

func TestRefusalAfterBrokenConnectionIsUnknownOutcome(t *testing.T) {
	var writeCount atomic.Int64
	cluster := startMockCluster(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.ReadAll(request.Body)
		if request.Method == http.MethodGet {
			makeHandler(200, "{}")(writer, request)
		} else if writeCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		} else {
			makeHandler(403, refusedBody)(writer, request)
		}
	})
	// net/http repeats only a request on a reused connection.
	_, err := cluster.GetHealth(cluster.ctx, GetHealthQuery{})
	requireSuccess(t, err)
	_, err = cluster.SubmitCommand(cluster.ctx, sampleCommand, "id")
	requireEqual(t, requireClass(t, err, ErrUnknownOutcome).Final, false)
}

func TestSilentMemberIsLeftAndTheRetryHasTheSameIDAndBytes(t *testing.T) {
	requests := make(chan string, 2)
	recordRequest := func(request *http.Request) {
		if body, _ := io.ReadAll(request.Body); request.Method == http.MethodPost {
			requests <- request.Header.Get("Idempotency-Key") + " " + string(body)
		}
	}
	hasReceived := make(chan struct{})
	cluster := startMockCluster(t,
		func(_ http.ResponseWriter, request *http.Request) {
			if recordRequest(request); request.Method == http.MethodPost {
				close(hasReceived)
			}
			<-request.Context().Done()
		},
		func(writer http.ResponseWriter, request *http.Request) {
			recordRequest(request)
			<-hasReceived
			makeHandler(200, appliedBody)(writer, request)
		})
	result, err := cluster.SubmitCommand(cluster.ctx, sampleCommand, "id")
	requireSuccess(t, err)
	requireEqual(t, *result.Epoch, 7)
	expected := `id {"type":"flag.set","flag":"noout","scope":"cluster"}`
	requireEqual(t, []string{<-requests, <-requests}, []string{expected, expected})
	requireEqual(t, cluster.orderMembers(true)[1].address, cluster.members[0].address)
}

func TestLateResultOfSuspectedMemberReplacesRefusal(t *testing.T) {
	hasRefused := make(chan struct{})
	cluster := startMockCluster(t,
		func(writer http.ResponseWriter, request *http.Request) {
			<-hasRefused
			makeHandler(200, appliedBody)(writer, request)
		},
		func(writer http.ResponseWriter, request *http.Request) {
			if makeHandler(403, refusedBody)(writer, request); request.Method == http.MethodPost {
				close(hasRefused)
			}
		})
	result, err := cluster.SubmitCommand(cluster.ctx, sampleCommand, "id")
	requireSuccess(t, err)
	requireEqual(t, result.Status, "applied")
}

func TestWritesStartAtTheLeader(t *testing.T) {
	var handlers []http.HandlerFunc
	for _, id := range []string{"4", "9", "6"} {
		id := id
		handlers = append(handlers, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Clustermap-Member", id)
			writer.Header().Set("Clustermap-Leader", "9")
			makeHandler(200, appliedBody)(writer, request)
		})
	}
	cluster := startMockCluster(t, handlers...)
	for _, expectedID := range []int64{4, 9, 9} {
		member := cluster.orderMembers(true)[0]
		_, _, err := member.sendRequest(cluster.ctx, &request{method: http.MethodPost, target: "/v1/commands"})
		requireSuccess(t, err)
		requireEqual(t, member.id.Load(), expectedID)
	}
}

func TestReadPrefersCurrentThenNewestResponse(t *testing.T) {
	older, newer := makeHandler(200, `{"epoch":3,"stale":true}`), makeHandler(200, `{"epoch":5,"stale":true}`)
	for expectedEpoch, third := range map[int64]http.HandlerFunc{5: older, 6: makeHandler(200, `{"epoch":6}`)} {
		cluster := startMockCluster(t, older, newer, third)
		health, err := cluster.GetHealth(cluster.ctx, GetHealthQuery{})
		requireSuccess(t, err)
		requireEqual(t, health.Epoch, expectedEpoch)
		requireEqual(t, health.Stale, expectedEpoch == 5)
	}
}

func TestCancelledContextLeavesSentWriteUnknown(t *testing.T) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	cluster := startMockCluster(t, func(_ http.ResponseWriter, request *http.Request) {
		if _, _ = io.ReadAll(request.Body); request.Method == http.MethodPost {
			cancel()
		}
		<-request.Context().Done()
	})
	_, err := cluster.SubmitCommand(ctx, sampleCommand, "")
	requireEqual(t, len(requireClass(t, err, ErrUnknownOutcome).RequestID), 32)
	requireClass(t, err, context.Canceled)
}

func TestDeniedKeyIsRefusedOnAnOpenConnectionToo(t *testing.T) {
	cluster := startMockCluster(t, makeHandler(200, appliedBody))
	_, err := cluster.SubmitCommand(cluster.ctx, sampleCommand, "id")
	requireSuccess(t, err)
	key := sha256.Sum256(cluster.servers[0].Certificate().RawSubjectPublicKeyInfo)
	text := fmt.Sprintf("\uFEFF# Leaked.\r\n%X\r\n", key)
	requireSuccess(t, os.WriteFile(filepath.Join(cluster.directory, "denied_keys.txt"), []byte(text), 0o600))
	_, err = cluster.SubmitCommand(cluster.ctx, sampleCommand, "id")
	requireEqual(t, strings.Contains(requireClass(t, err, ErrUnavailable).Message, "denied_keys.txt"), true)
}

func TestReadPrefersABusyMemberToAStaleOne(t *testing.T) {
	var readCount atomic.Int64
	cluster := startMockCluster(t, makeHandler(200, `{"epoch":1,"stale":true}`), func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/livez" && readCount.Add(1) <= 2 {
			makeHandler(429, `{"error":{"code":"overloaded","message":""}}`)(writer, request)
		} else {
			makeHandler(200, `{"epoch":2}`)(writer, request)
		}
	})
	response, err := cluster.ListFlags(cluster.ctx, ListFlagsQuery{})
	requireSuccess(t, err)
	requireEqual(t, response.Epoch, 2)
}

func TestArrivingResponseOutlastsTheIdleTimeout(t *testing.T) {
	var readCount atomic.Int64
	sendSlowly := func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/livez" {
			makeHandler(200, "{}")(writer, request)
			return
		}
		readCount.Add(1)
		for end := time.Now().Add(DefaultTimeout + time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			_, _ = io.WriteString(writer, " ")
			writer.(http.Flusher).Flush()
		}
		_, _ = io.WriteString(writer, `{"epoch":2}`)
	}
	cluster := startMockCluster(t, sendSlowly)
	page, err := readUntilAvailable[recordPage](cluster.ctx, cluster.Client, "/v1/clients", ListClientsQuery{})
	requireSuccess(t, err)
	requireEqual(t, []int64{page.Epoch, readCount.Load()}, []int64{2, 1})
}

func TestRefusedConnectionsAreRetriedUntilTheDeadline(t *testing.T) {
	cluster := startMockCluster(t, makeHandler(200, appliedBody))
	cluster.servers[0].Close()
	ctx, cancel := context.WithTimeout(cluster.ctx, 300*time.Millisecond)
	defer cancel()
	_, err := cluster.SubmitCommand(ctx, sampleCommand, "id")
	requireEqual(t, errors.Is(requireClass(t, err, ErrUnavailable), context.DeadlineExceeded), true)
}

func TestAppliedHandoverFailsOnlyAsABarrier(t *testing.T) {
	cluster := startMockCluster(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			makeHandler(200, appliedBody)(writer, request)
		} else {
			makeHandler(401, `{"error":{"code":"unauthorized","message":""}}`)(writer, request)
		}
	})
	_, err := cluster.HandOverNamespace(cluster.ctx, Handover{Pool: "p", Namespace: "n", NewClient: "vm"}, "")
	requireEqual(t, requireClass(t, err, ErrBarrierTimeout).RequestID, "id")
	requireEqual(t, errors.Is(err, ErrRefused), false)
}
