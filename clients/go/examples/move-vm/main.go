// Starts a VM with an exclusive volume on host1, migrates it to host2, and evacuates it to host3 as if host2 had died.
// Then it hands the volume over to a second VM, NAME-rescue.
//
// Usage: move-vm NAME PUBLIC_KEY POOL VOLUME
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
	if _, err := client.SubmitCommand(ctx, clustermap.HostFence{Host: host}, clustermap.GenerateRequestID()); err != nil {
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
	// The coverage holds for its own epoch, which may be later than that of the fence.
	barrier := clustermap.WaitForBarrierQuery{Epoch: coverage.Epoch, Host: []string{host}}
	if _, err := client.WaitForBarrier(ctx, barrier); err != nil {
		return err
	}
	fmt.Println("fenced instances:", coverage.FencedCount)
	return nil
}

// createVM grants no pool, so the VM can use only the volumes that are attached to it.
func createVM(ctx context.Context, client *clustermap.Client, name, publicKey, host string) error {
	sections := &[]clustermap.SectionName{clustermap.SectionNameTopology, clustermap.SectionNamePools}
	// In one batch, so that no instance is ever permitted without an assignment.
	creation := clustermap.Batch{Commands: []clustermap.Command{
		clustermap.ClientGrant{Name: name, PublicKeys: []string{publicKey}, Sections: sections},
		clustermap.ClientAssign{Name: name, InstanceIDs: []string{"boot-1"}, Host: &host},
	}}
	_, err := client.SubmitCommand(ctx, creation, "")
	return err
}

// handOverVolume returns once the new writer may start.
func handOverVolume(ctx context.Context, client *clustermap.Client, handover clustermap.Handover) error {
	epoch, err := client.HandOverNamespace(ctx, handover, clustermap.GenerateRequestID())
	if err != nil {
		return err
	}
	fmt.Println("writer:", handover.NewClient, "from epoch", epoch)
	return nil
}

func moveVM(ctx context.Context, client *clustermap.Client, name, publicKey, pool, volume string) error {
	if err := createVM(ctx, client, name, publicKey, "host1"); err != nil {
		return err
	}
	handover := clustermap.Handover{Pool: pool, Namespace: volume, NewClient: name}
	if err := handOverVolume(ctx, client, handover); err != nil {
		return err
	}

	// Both instances run while the hypervisors copy the memory, but only boot-1 can write to the volume.
	if err := assignInstances(ctx, client, name, "host2", "boot-1", "boot-2"); err != nil {
		return err
	}
	// The source is paused now. The target resumes after this barrier.
	if err := assignInstances(ctx, client, name, "host2", "boot-2"); err != nil {
		return err
	}

	if err := fenceHost(ctx, client, "host2"); err != nil {
		return err
	}
	if err := assignInstances(ctx, client, name, "host3", "boot-3"); err != nil {
		return err
	}

	handover.OldClient, handover.NewClient = name, name+"-rescue"
	if err := createVM(ctx, client, handover.NewClient, publicKey, "host4"); err != nil {
		return err
	}
	return handOverVolume(ctx, client, handover)
}

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: move-vm NAME PUBLIC_KEY POOL VOLUME")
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
	if err := moveVM(context.Background(), client, os.Args[1], os.Args[2], os.Args[3], os.Args[4]); err != nil {
		log.Fatal(err)
	}
}
