package clustermap

import (
	"context"
	"errors"
	"fmt"
)

// Handover makes NewClient the exclusive writer of a namespace. OldClient is empty if the namespace has no writer.
type Handover struct {
	Pool      string
	Namespace string
	OldClient string
	NewClient string
}

// HandOverNamespace submits the handover as one batch, and returns its epoch once no daemon accepts a request of an
// earlier writer. Only then may NewClient start, and it must send that epoch with its requests. Once the batch is
// applied, every failure is ErrBarrierTimeout. After that or ErrUnknownOutcome, repeat the call with the error's RequestID.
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
		failure := &RequestError{ErrorDetail: ErrorDetail{Code: "barrier_timeout", Message: err.Error(), Retryable: true}}
		errors.As(err, &failure)
		failure.Class, failure.RequestID, failure.Final = ErrBarrierTimeout, result.RequestID, false
		failure.Message = fmt.Sprintf("the handover is applied in epoch %d, but its barrier failed: %s", *result.Epoch, failure.Message)
		return 0, failure
	}
	return *result.Epoch, nil
}
