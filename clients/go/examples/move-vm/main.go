// Starts a VM on host1, migrates it to host2, and evacuates it to host3 as if host2 had died.
//
// Usage: move-vm NAME PUBLIC_KEY POOL
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"clustermap"
)

// applyAndWait returns once the daemons enforce the command for the clients that barrier selects.
func applyAndWait(
	ctx context.Context, client *clustermap.Client, command clustermap.Command, barrier clustermap.WaitForBarrierQuery,
) error {
	// A control plane stores the request id first, so that it can resolve the outcome after its own crash.
	result, err := client.SubmitCommand(ctx, command, clustermap.GenerateRequestID())
	if err != nil {
		return err
	}
	barrier.Epoch = *result.Epoch
	_, err = client.WaitForBarrier(ctx, barrier)
	return err
}

// assignInstances denies every other instance of the VM. Those that are new run on host.
func assignInstances(ctx context.Context, client *clustermap.Client, name, host string, instanceIDs ...string) error {
	command := clustermap.ClientAssign{Name: name, InstanceIDs: instanceIDs, Host: &host}
	if err := applyAndWait(ctx, client, command, clustermap.WaitForBarrierQuery{Client: []string{name}}); err != nil {
		return err
	}
	fmt.Println("permitted instances:", instanceIDs)
	return nil
}

// fenceHost returns once no VM of host can write.
func fenceHost(ctx context.Context, client *clustermap.Client, host string) error {
	err := applyAndWait(ctx, client, clustermap.HostFence{Host: host}, clustermap.WaitForBarrierQuery{Host: []string{host}})
	if err != nil {
		return err
	}
	query := clustermap.GetFenceCoverageQuery{Scope: "host:" + host, Consistency: clustermap.Pointer("linearizable")}
	coverage, err := client.GetFenceCoverage(ctx, query)
	if err != nil {
		return err
	}
	if !coverage.Covered {
		return fmt.Errorf("the fence of %s may miss instances: %+v", host, *coverage)
	}
	fmt.Println("fenced instances:", coverage.FencedCount)
	return nil
}

func moveVM(ctx context.Context, client *clustermap.Client, name, publicKey, pool string) error {
	// In one batch, so that no instance is ever permitted without an assignment.
	pools := map[string]clustermap.Access{pool: clustermap.AccessRw}
	creation := clustermap.Batch{Commands: []clustermap.Command{
		clustermap.ClientGrant{Name: name, PublicKeys: []string{publicKey}, Pools: pools},
		clustermap.ClientAssign{Name: name, InstanceIDs: []string{"boot-1"}, Host: clustermap.Pointer("host1")},
	}}
	if _, err := client.SubmitCommand(ctx, creation, ""); err != nil {
		return err
	}

	// Both instances run while the hypervisors copy the memory.
	if err := assignInstances(ctx, client, name, "host2", "boot-1", "boot-2"); err != nil {
		return err
	}
	if err := assignInstances(ctx, client, name, "host2", "boot-2"); err != nil {
		return err
	}

	if err := fenceHost(ctx, client, "host2"); err != nil {
		return err
	}
	return assignInstances(ctx, client, name, "host3", "boot-3")
}

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: move-vm NAME PUBLIC_KEY POOL")
	}
	config, err := clustermap.LoadConfig("")
	if err != nil {
		log.Fatal(err)
	}
	client, err := clustermap.NewClient(config)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	if err := moveVM(context.Background(), client, os.Args[1], os.Args[2], os.Args[3]); err != nil {
		log.Fatal(err)
	}
}
