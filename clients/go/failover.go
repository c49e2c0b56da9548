package clustermap

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sort"
	"strings"
	"time"
)

const (
	// After this time, a request is also sent to the next member, although the first answers probes.
	responseTimeout   = 3 * time.Second
	initialRetryDelay = 50 * time.Millisecond
	maxRetryDelay     = time.Second
)

type attemptOutcome struct {
	member    *member
	response  *response
	mayBeSent bool
	err       error
}

// failover sends one request to the members until one gives a conclusive response. The attempt at a silent member
// stays open while the others are tried, so a wrong suspicion changes no outcome.
type failover struct {
	client  *Client
	request *request

	outcomes     chan attemptOutcome
	openAttempts map[*member]bool
	causes       map[*member]string
	// busyMembers have last answered that they are overloaded or too slow.
	busyMembers map[*member]bool

	// conclusion is a response that no further attempt would improve.
	conclusion *response
	// fallback is the best stale response or 410 of a read. Members trim their epochs independently.
	fallback       *response
	lastFailure    *response
	mayBeCommitted bool
	isRetryable    bool
}

// sendRequest returns the body of an HTTP 200, or a RequestError.
func (client *Client) sendRequest(ctx context.Context, request *request) ([]byte, error) {
	callerContext := ctx
	if _, hasDeadline := ctx.Deadline(); !hasDeadline || request.hasDefaultTimeout {
		var cancel context.CancelFunc
		ctx, cancel = request.withIdleTimeout(ctx, DefaultTimeout+request.wait)
		defer cancel()
	}
	attemptContext, cancelAttempts := context.WithCancel(ctx)
	defer cancelAttempts()
	failover := failover{
		client:       client,
		request:      request,
		outcomes:     make(chan attemptOutcome, len(client.members)),
		openAttempts: map[*member]bool{},
		causes:       map[*member]string{},
		busyMembers:  map[*member]bool{},
	}
	failover.tryMembers(attemptContext)
	// Only a recorded result makes the open attempts of a write irrelevant.
	for request.requestID != "" && len(failover.openAttempts) > 0 && !isRecorded(failover.conclusion) {
		failover.recordOutcome(<-failover.outcomes)
	}
	if ctx.Err() != nil && callerContext.Err() == nil {
		return failover.makeResult(context.DeadlineExceeded)
	}
	return failover.makeResult(ctx.Err())
}

func isRecorded(response *response) bool {
	return response != nil && (response.httpStatus == http.StatusOK || response.Status == "rejected")
}

func (failover *failover) tryMembers(ctx context.Context) {
	members := failover.client.orderMembers(failover.request.requestID != "")
	waitContext, hasFallbackWait := ctx, false
	for delay := initialRetryDelay; ; delay *= 2 {
		for _, member := range members {
			if failover.conclusion != nil || waitContext.Err() != nil {
				return
			}
			if !failover.openAttempts[member] && (!hasFallbackWait || failover.busyMembers[member]) {
				failover.runAttempt(ctx, waitContext, member)
			}
		}
		// A member that is busy, or only seemed silent, may still have a better response than the fallback.
		if failover.fallback != nil && !hasFallbackWait {
			var endFallbackWait context.CancelFunc
			waitContext, endFallbackWait = failover.request.withIdleTimeout(ctx, responseTimeout)
			defer endFallbackWait()
			hasFallbackWait = true
		}
		isRetryable := len(failover.busyMembers) > 0 || (failover.isRetryable && !hasFallbackWait)
		if !isRetryable && len(failover.openAttempts) == 0 {
			return
		}
		if delay > maxRetryDelay {
			delay = maxRetryDelay
		}
		delayContext, cancel := context.WithTimeout(waitContext, delay)
		failover.receiveOutcomes(delayContext, nil)
		cancel()
		members = failover.client.orderMembers(failover.request.requestID != "")
	}
}

// runAttempt returns once the attempt has ended, member is silent, another attempt is conclusive, or waitContext ends.
func (failover *failover) runAttempt(ctx, waitContext context.Context, member *member) {
	failover.openAttempts[member] = true
	failover.causes[member] = "timeout waiting for the response"
	go func() {
		response, mayBeSent, err := member.sendRequest(ctx, failover.request)
		failover.outcomes <- attemptOutcome{member, response, mayBeSent, err}
	}()
	waitContext, endWait := failover.request.withIdleTimeout(waitContext, responseTimeout+failover.request.wait)
	defer endWait()
	go func() {
		if member.waitForSilence(waitContext) {
			endWait()
		}
	}()
	failover.receiveOutcomes(waitContext, member)
	if failover.conclusion == nil && ctx.Err() == nil {
		failover.client.avoidMember(member)
	}
}

// receiveOutcomes returns at a conclusion, when ctx ends, or when the attempt at awaited ends, unless that is nil.
func (failover *failover) receiveOutcomes(ctx context.Context, awaited *member) {
	for failover.conclusion == nil && (awaited == nil || failover.openAttempts[awaited]) {
		select {
		case <-ctx.Done():
			return
		case outcome := <-failover.outcomes:
			failover.recordOutcome(outcome)
		}
	}
}

func (failover *failover) recordOutcome(outcome attemptOutcome) {
	delete(failover.openAttempts, outcome.member)
	delete(failover.busyMembers, outcome.member)
	isWrite, response := failover.request.requestID != "", outcome.response
	if outcome.err != nil {
		failover.causes[outcome.member] = outcome.err.Error()
		failover.mayBeCommitted = failover.mayBeCommitted || (isWrite && outcome.mayBeSent)
		failover.isRetryable = failover.isRetryable || outcome.mayBeSent || isDialError(outcome.err)
		return
	}
	if isWrite && !isRecorded(response) && response.Status != "refused" && response.httpStatus >= 500 {
		failover.mayBeCommitted = failover.mayBeCommitted || response.httpStatus != http.StatusServiceUnavailable
	}
	switch {
	case isRetryable(response):
		failover.causes[outcome.member] = response.Error.Message
		failover.lastFailure, failover.isRetryable = response, true
		if response.httpStatus != http.StatusServiceUnavailable {
			failover.busyMembers[outcome.member] = true
		}
	case !isWrite && (response.Stale || response.httpStatus == http.StatusGone):
		if failover.fallback == nil || isBetterFallback(response, failover.fallback) {
			failover.fallback = response
		}
	default:
		failover.conclusion = response
		failover.client.recordResponse(outcome.member)
	}
}

// isDialError is true while a member restarts. A refused certificate, in contrast, stays refused.
func isDialError(err error) bool {
	var operationError *net.OpError
	return errors.As(err, &operationError) && operationError.Op == "dial"
}

func isRetryable(response *response) bool {
	switch response.httpStatus {
	case http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable,
		http.StatusGatewayTimeout:
		return response.Error.Code != "barrier_timeout" && response.Error.Code != "fault_rate_limited"
	}
	return false
}

// isBetterFallback prefers a current member's 410 to a stale response, which could hide that the epochs are trimmed.
func isBetterFallback(candidate, best *response) bool {
	if candidate.Stale != best.Stale {
		return best.Stale
	}
	return candidate.Epoch > best.Epoch
}

func (failover *failover) makeResult(contextError error) ([]byte, error) {
	response := failover.conclusion
	if response == nil {
		response = failover.fallback
	}
	err := &RequestError{RequestID: failover.request.requestID}
	switch {
	case response == nil:
		err.Class, err.contextError = ErrUnavailable, contextError
		err.ErrorDetail = ErrorDetail{Code: "unreachable", Message: failover.describeCauses(), Retryable: true}
		if failover.lastFailure != nil {
			err.Code, err.Body = failover.lastFailure.Error.Code, failover.lastFailure.body
		}
	case response.httpStatus == http.StatusOK:
		return response.body, nil
	default:
		err.Class, err.ErrorDetail, err.Body = classifyFailure(response), *response.Error, response.body
		err.Final, err.Stale = response.Final || response.Status == "rejected", response.Stale
	}
	if failover.mayBeCommitted && !isRecorded(response) {
		err.Class, err.Final = ErrUnknownOutcome, false
	}
	return nil, err
}

func classifyFailure(response *response) error {
	switch {
	case response.Error.Code == "barrier_timeout":
		return ErrBarrierTimeout
	case response.Status == "refused":
		return ErrRefused
	case response.httpStatus == http.StatusConflict:
		return ErrRejected
	case response.httpStatus == http.StatusNotFound || response.httpStatus == http.StatusGone:
		return ErrNotFound
	}
	return ErrRefused
}

func (failover *failover) describeCauses() string {
	var descriptions []string
	for member, cause := range failover.causes {
		descriptions = append(descriptions, member.address+": "+cause)
	}
	sort.Strings(descriptions)
	return findNonempty(strings.Join(descriptions, "; "), "the context ended before the first attempt")
}
