package clustermap

import (
	"encoding/json"
	"errors"
	"fmt"
)

// The classes of a RequestError, for errors.Is.
var (
	// ErrRejected: the command is committed with this error as its result, or would be (a preview).
	ErrRejected = errors.New("rejected")
	// ErrRefused: the request is invalid or not permitted. No attempt of this call is in the log, unless a proxy
	// repeated it; see Final.
	ErrRefused = errors.New("refused")
	// ErrUnavailable: no member served the request. The same holds as for ErrRefused.
	ErrUnavailable = errors.New("unavailable")
	// ErrUnknownOutcome: the command may be committed, now or later. Repeat it with its request id, or cancel it.
	ErrUnknownOutcome = errors.New("unknown outcome")
	// ErrNotFound: the record, epoch or result to read does not exist, or is no longer retained.
	ErrNotFound = errors.New("not found")
	// ErrBarrierTimeout: the daemons are not known to enforce the epoch yet. With the Code "barrier_timeout", Body is a Barrier.
	ErrBarrierTimeout = errors.New("barrier timeout")
)

// RequestError is a request that failed, or whose outcome is unknown.
type RequestError struct {
	ErrorDetail
	// Class is one of the Err variables of this package.
	Class     error
	RequestID string
	// Final says of a write that no attempt with RequestID is or will be applied, whichever process or proxy made it.
	Final bool
	// Stale says of a read that the member had no quorum, so a record that it did not find may exist.
	Stale bool
	// Body is the last response, if any.
	Body json.RawMessage

	contextError error
}

func (err *RequestError) Error() string {
	return fmt.Sprintf("%v: %s: %s", err.Class, err.Code, err.Message)
}

// Is matches the error's class, and the context's error if that ended the request.
func (err *RequestError) Is(target error) bool {
	return target == err.Class || target == err.contextError
}
