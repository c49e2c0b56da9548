package clustermap

import "context"

// Handover makes NewClient the exclusive writer of a namespace. OldClient is empty if the namespace has no writer.
type Handover struct {
	Pool      string
	Namespace string
	OldClient string
	NewClient string
}

// HandOverNamespace submits the handover as one batch, and returns its epoch once no daemon accepts a request of an
// earlier writer. Only then may NewClient start, and it must send that epoch with its requests. After
// ErrBarrierTimeout or ErrUnknownOutcome, repeat the call with the same requestID, which must then not be empty.
func (client *Client) HandOverNamespace(ctx context.Context, handover Handover, requestID string) (int64, error) {
	var batch Batch
	if handover.OldClient != "" {
		batch.Commands = []Command{
			NamespaceDetach{Pool: handover.Pool, Namespace: handover.Namespace, Client: handover.OldClient},
		}
	}
	batch.Commands = append(batch.Commands, NamespaceAttach{
		Pool:      handover.Pool,
		Namespace: handover.Namespace,
		Client:    handover.NewClient,
		Access:    AccessRw,
		Exclusive: Pointer(true),
	})
	result, err := client.SubmitCommand(ctx, batch, requestID)
	if err != nil {
		return 0, err
	}
	barrier := WaitForBarrierQuery{Epoch: *result.Epoch, Pool: []string{handover.Pool}}
	if _, err := client.WaitForBarrier(ctx, barrier); err != nil {
		return 0, err
	}
	return *result.Epoch, nil
}
