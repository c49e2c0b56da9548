//go:build cluster

// These tests use the real cluster of $CLUSTERMAP_CONFIG. tests/integration/cli/test_go_client.py runs them.

package clustermap

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"testing"
	"time"
)

func openClient(t *testing.T) (*Client, context.Context) {
	config, err := LoadConfig("")
	requireSuccess(t, err)
	client, err := NewClient(config)
	requireSuccess(t, err)
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Minute)
	t.Cleanup(cancel)
	return client, ctx
}

func makeGrant(name string) ClientGrant {
	return ClientGrant{Name: name, PublicKeys: []string{os.Getenv("TEST_PUBLIC_KEY")}, IfVersion: Pointer[int64](0)}
}

func TestClusterOutcomes(t *testing.T) {
	client, ctx := openClient(t)
	preview, err := client.PreviewCommand(ctx, Batch{Commands: []Command{makeGrant("vm"), sampleCommand}})
	requireSuccess(t, err)
	requireEqual(t, len(preview.Changes), 2)
	_, err = client.GetClient(ctx, "vm", GetClientQuery{})
	requireClass(t, err, ErrNotFound)

	const requestID = "grant 1/2?"
	result, err := client.SubmitCommand(ctx, makeGrant("vm"), requestID)
	requireSuccess(t, err)
	repeated, err := client.SubmitCommand(ctx, makeGrant("vm"), requestID)
	requireSuccess(t, err)
	requireEqual(t, repeated, result)
	cancelled, err := client.CancelCommand(ctx, requestID)
	requireSuccess(t, err)
	requireEqual(t, cancelled, result)
	barrier, err := client.WaitForBarrier(ctx, WaitForBarrierQuery{Epoch: *result.Epoch, TimeoutMs: Pointer[int64](60_000)})
	requireSuccess(t, err)
	requireEqual(t, barrier.Reached, true)

	_, err = client.SubmitCommand(ctx, makeGrant("vm"), "")
	requireEqual(t, requireClass(t, err, ErrRejected).Final, true)
	cancelled, err = client.CancelCommand(ctx, "unsent")
	requireSuccess(t, err)
	requireEqual(t, cancelled.Error.Code, "cancelled")
	_, err = client.SubmitCommand(ctx, makeGrant("no name"), "")
	requireEqual(t, *requireClass(t, err, ErrRefused).Field, "name")
}

func TestClusterSnapshots(t *testing.T) {
	client, ctx := openClient(t)
	_, err := client.SubmitCommand(ctx, PoolCreate{Name: "volumes", PGCount: 8, Size: Pointer[int64](3)}, "")
	requireSuccess(t, err)
	for range [2]int{} {
		result, err := client.SubmitCommand(ctx, SnapshotAllocate{Pool: "volumes"}, "allocation")
		requireSuccess(t, err)
		requireEqual(t, result.SnapshotIDs, []int64{1})
	}
	removal, err := client.SubmitCommand(ctx, SnapshotRemove{Pool: "volumes", ID: 1}, "")
	requireSuccess(t, err)
	ranges, err := client.ListRemovedSnapshots(ctx, ListRemovedSnapshotsQuery{})
	requireSuccess(t, err)
	requireEqual(t, ranges.Items, []RemovedSnapshotRange{{Pool: "volumes", FirstID: 1, LastID: 1, Version: removal.LogIndex}})
}

// Writes until standard input ends, while the caller breaks members.
func TestClusterWritesAndWatchUnderFaults(t *testing.T) {
	client, ctx := openClient(t)
	writeContext, stopWrites := context.WithCancel(ctx)
	go func() {
		_, _ = io.ReadAll(os.Stdin)
		stopWrites()
	}()
	watchedEpochs, errDone := map[string]int64{}, errors.New("done")
	watchResult, hasListed := make(chan error, 1), make(chan struct{})
	go func() {
		lastEpoch := int64(0)
		watchResult <- ListAndWatch(ctx, client, SelectClients("vm-"), func(update Update[ClientItem]) error {
			if update.IsComplete != (lastEpoch == 0) || update.Epoch <= lastEpoch {
				return fmt.Errorf("update %+v follows epoch %d", update, lastEpoch)
			}
			if lastEpoch = update.Epoch; update.IsComplete {
				close(hasListed)
			}
			if update.Items["vm-last"] != nil {
				return errDone
			}
			for name := range update.Items {
				if watchedEpochs[name] != 0 {
					return fmt.Errorf("%s is delivered twice", name)
				}
				watchedEpochs[name] = update.Epoch
			}
			return nil
		})
	}()
	select {
	case <-hasListed:
	case err := <-watchResult:
		t.Fatal(err)
	}

	appliedEpochs := map[string]int64{}
	var mutex sync.Mutex
	var writers sync.WaitGroup
	for writerIndex := 0; writerIndex < 4; writerIndex++ {
		writers.Add(1)
		go func(writerIndex int) {
			defer writers.Done()
			for index := 0; sleep(writeContext, 20*time.Millisecond); index++ {
				// Because of IfVersion, a second application would be rejected.
				name := fmt.Sprintf("vm-%d-%d", writerIndex, index)
				result, err := client.SubmitCommand(ctx, makeGrant(name), "")
				if err != nil {
					t.Error(err)
					return
				}
				mutex.Lock()
				appliedEpochs[name] = *result.Epoch
				mutex.Unlock()
			}
		}(writerIndex)
	}
	writers.Wait()
	for _, name := range []string{"other", "vm-last"} {
		_, err := client.SubmitCommand(ctx, makeGrant(name), "")
		requireSuccess(t, err)
	}
	requireEqual(t, <-watchResult, errDone)
	requireEqual(t, watchedEpochs, appliedEpochs)
}

func TestClusterListNamesPoolsAsOneEpochDoes(t *testing.T) {
	client, ctx := openClient(t)
	applyCommand := func(command Command) int64 {
		result, err := client.SubmitCommand(ctx, command, "")
		requireSuccess(t, err)
		return *result.Epoch
	}
	createPool := func(name string) int64 {
		return applyCommand(PoolCreate{Name: name, PGCount: 1, Size: Pointer[int64](3)})
	}
	createPool("deleted")
	firstEpoch := createPool("old")
	renameEpoch := applyCommand(PoolUpdate{Name: "old", NewName: Pointer("new")})
	createPool("old")
	lastEpoch := applyCommand(PoolDelete{Name: "deleted", Confirm: "deleted"})
	applyCommand(PoolUpdate{Name: "new", NewName: Pointer("later")})

	list := Update[ClientItem]{Epoch: lastEpoch, Items: map[string]*ClientItem{
		"first": {Pools: map[string]Access{"old": AccessRw, "deleted": AccessR}},
		"last":  {Pools: map[string]Access{"old": AccessRw}},
	}}
	watch := collectionWatch[ClientItem]{Collection: SelectClients(""), client: client}
	watch.itemEpochs = map[string]int64{"first": firstEpoch, "last": renameEpoch + 1}
	requireSuccess(t, watch.updatePoolNames(ctx, list, firstEpoch))
	requireEqual(t, list.Items["first"].Pools, map[string]Access{"new": AccessRw, "#1": AccessR})
	requireEqual(t, list.Items["last"].Pools, map[string]Access{"old": AccessRw})
}
