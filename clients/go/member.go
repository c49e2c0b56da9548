package clustermap

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	probeInterval   = 100 * time.Millisecond
	minProbeTimeout = 150 * time.Millisecond
	// A probe may need a handshake before its own round trip.
	probeTimeoutHandshakes = 3
	maxPeerPort            = 65533
)

type request struct {
	method, target string
	body           []byte
	// requestID is set only if the request can enter the log.
	requestID string
	// wait is how long the member may hold the request.
	wait time.Duration
	// hasDefaultTimeout makes DefaultTimeout apply even if the context has a deadline.
	hasDefaultTimeout bool
	// progressTime is when a part of an incomplete response last arrived.
	progressTime atomic.Pointer[time.Time]
}

// withIdleTimeout returns a context that ends once no part of a response to request has arrived for timeout.
func (request *request) withIdleTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for delay := timeout; delay > 0 && sleep(ctx, delay); {
			delay = 0
			if progressTime := request.progressTime.Load(); progressTime != nil {
				delay = timeout - time.Since(*progressTime)
			}
		}
	}()
	return ctx, cancel
}

// progressReader counts each part of the body of an HTTP 200 but the last as progress of the request and the member.
type progressReader struct {
	io.Reader
	member  *member
	request *request
}

func (reader progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := reader.Reader.Read(buffer)
	if err == nil {
		reader.request.progressTime.Store(Pointer(time.Now()))
		reader.member.responseCount.Add(1)
	}
	return byteCount, err
}

// response has the fields that decide whether another member is tried.
type response struct {
	Status string       `json:"status"`
	Final  bool         `json:"final"`
	Epoch  int64        `json:"epoch"`
	Stale  bool         `json:"stale"`
	Error  *ErrorDetail `json:"error"`

	httpStatus int
	body       []byte
}

// member is the REST endpoint of one member. Thread-safe.
type member struct {
	address string
	header  http.Header
	trust   *trust

	// id and leaderID are those of the last response, or 0.
	id, leaderID      atomic.Int64
	handshakeDuration atomic.Int64
	responseCount     atomic.Int64
	lastProbe         atomic.Pointer[probe]
}

// probe is shared by all requests that wait for a member, so that an overloaded one gets no further load.
type probe struct {
	done     chan struct{}
	isSilent bool
}

func convertPeerAddress(peerAddress string) (string, error) {
	host, portText, err := net.SplitHostPort(peerAddress)
	port, _ := strconv.Atoi(portText)
	if err != nil || host == "" || port < 1 || port > maxPeerPort {
		return "", fmt.Errorf("address %q must be HOST:PORT with a port from 1 to %d", peerAddress, maxPeerPort)
	}
	return net.JoinHostPort(host, strconv.Itoa(port+1)), nil
}

func (member *member) isLeader() bool {
	id := member.id.Load()
	return id != 0 && id == member.leaderID.Load()
}

// sendRequest makes one attempt. With an error, mayBeSent tells whether the member may have received it.
func (member *member) sendRequest(ctx context.Context, request *request) (_ *response, mayBeSent bool, _ error) {
	var isConnected atomic.Bool
	startTime := time.Now()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(connection httptrace.GotConnInfo) {
		isConnected.Store(true)
		if !connection.Reused {
			member.handshakeDuration.Store(int64(time.Since(startTime)))
		}
	}})
	url := "https://" + member.address + request.target
	httpRequest, err := http.NewRequestWithContext(ctx, request.method, url, bytes.NewReader(request.body))
	if err != nil {
		return nil, false, err
	}
	httpRequest.Header = member.header.Clone()
	if request.requestID != "" {
		// After a broken connection, net/http silently repeats a request that has the key Idempotency-Key in this map,
		// and returns only the second response. It does not look for other spellings, and HTTP ignores the case.
		httpRequest.Header["idempotency-key"] = []string{request.requestID}
	}
	transport, _ := member.trust.loadTransport()
	httpResponse, err := transport.RoundTrip(httpRequest)
	if err != nil {
		return nil, isConnected.Load(), err
	}
	defer httpResponse.Body.Close()
	response := &response{httpStatus: httpResponse.StatusCode}
	var body io.Reader = httpResponse.Body
	if response.httpStatus == http.StatusOK {
		body = progressReader{body, member, request}
	}
	if response.body, err = io.ReadAll(body); err != nil {
		return nil, true, err
	}
	err = json.Unmarshal(response.body, response)
	if err != nil || (response.httpStatus != http.StatusOK && response.Error == nil) {
		return nil, true, fmt.Errorf("HTTP %d with an unexpected body %.200q", response.httpStatus, response.body)
	}
	for name, field := range map[string]*atomic.Int64{"Member": &member.id, "Leader": &member.leaderID} {
		id, _ := strconv.ParseInt(httpResponse.Header.Get("Clustermap-"+name), 10, 64)
		field.Store(id)
	}
	member.responseCount.Add(1)
	return response, true, nil
}

// startProbe returns the probe in progress, or starts one. A slow request is no evidence of silence, so the probe is a
// request that a live gateway answers at once.
func (member *member) startProbe() *probe {
	previous := member.lastProbe.Load()
	if previous != nil {
		select {
		case <-previous.done:
		default:
			return previous
		}
	}
	next := &probe{done: make(chan struct{})}
	if !member.lastProbe.CompareAndSwap(previous, next) {
		return member.lastProbe.Load()
	}
	go func() {
		defer close(next.done)
		timeout := minProbeTimeout + probeTimeoutHandshakes*time.Duration(member.handshakeDuration.Load())
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		responseCount := member.responseCount.Load()
		_, _, _ = member.sendRequest(ctx, &request{method: http.MethodGet, target: "/livez"})
		next.isSilent = member.responseCount.Load() == responseCount
	}()
	return next
}

// waitForSilence returns true once the member answers nothing, and false when ctx ends. The leader's gateway also
// counts as silent once it names no leader, which means that its own replica is silent.
func (member *member) waitForSilence(ctx context.Context) bool {
	wasLeader := member.isLeader()
	for {
		responseCount := member.responseCount.Load()
		if !sleep(ctx, probeInterval) {
			return false
		}
		if member.responseCount.Load() == responseCount {
			probe := member.startProbe()
			select {
			case <-ctx.Done():
				return false
			case <-probe.done:
			}
			if probe.isSilent {
				return true
			}
		}
		if wasLeader && member.leaderID.Load() == 0 {
			return true
		}
	}
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-ctx.Done():
		return false
	case <-timer.C:
		return true
	}
}
