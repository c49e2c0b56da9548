// Package clustermap is the REST client of the clustermap map service. docs/go-client.md describes it.
package clustermap

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"
)

// DefaultTimeout is how long a request is retried if its context has no deadline. It restarts whenever a part of a
// response arrives.
const DefaultTimeout = 15 * time.Second

var (
	tokenPattern     = regexp.MustCompile(`^[ -~]+$`)
	requestIDPattern = regexp.MustCompile(`^[!-~]([ -~]{0,126}[!-~])?$`)
)

// Command is one of the generated command types, such as ClientAssign or Batch.
type Command interface{ isCommand() }

// RawCommand is the JSON of a command that a member has planned. It is submitted unchanged.
type RawCommand struct{ json.RawMessage }

func (RawCommand) isCommand() {}

// Commands is a list of commands. Each element of a response is a RawCommand.
type Commands []Command

// UnmarshalJSON implements json.Unmarshaler.
func (commands *Commands) UnmarshalJSON(data []byte) error {
	var elements []json.RawMessage
	err := json.Unmarshal(data, &elements)
	*commands = make(Commands, len(elements))
	for index, element := range elements {
		(*commands)[index] = RawCommand{element}
	}
	return err
}

// Client sends requests to the members of one cluster. It is safe for concurrent use.
type Client struct {
	memberChoice
	trust *trust
}

// NewClient validates config and reads the files that it names. It opens no connection.
func NewClient(config Config) (*Client, error) {
	if config.ClusterID == "" || len(config.Members) == 0 || config.CAFile == "" {
		return nil, errors.New("the configuration needs cluster_id, members and ca_file")
	}
	token, err := loadToken(config)
	if err != nil {
		return nil, err
	}
	client := &Client{trust: &trust{caFile: config.CAFile}}
	if _, err := client.trust.loadTransport(); err != nil {
		return nil, err
	}
	header := http.Header{
		"Authorization":         {"Bearer " + token},
		"Clustermap-Cluster-Id": {url.PathEscape(config.ClusterID)},
		"Content-Type":          {"application/json"},
	}
	for _, peerAddress := range config.Members {
		address, err := convertPeerAddress(strings.TrimSpace(peerAddress))
		if err != nil {
			return nil, err
		}
		client.members = append(client.members, &member{address: address, header: header, trust: client.trust})
	}
	// Different clients start at different members.
	client.lastMember = client.members[time.Now().Nanosecond()/1000%len(client.members)]
	client.avoidanceEndTimes = map[*member]time.Time{}
	return client, nil
}

func loadToken(config Config) (token string, err error) {
	if token = config.Token; token == "" {
		if config.TokenFile == "" {
			return "", errors.New("no token: set CLUSTERMAP_TOKEN, CLUSTERMAP_TOKEN_FILE, or token_file in client.toml")
		}
		if token, err = readText(config.TokenFile); err != nil {
			return "", fmt.Errorf("cannot read the token file: %w", err)
		}
	}
	if token = strings.TrimSpace(token); !tokenPattern.MatchString(token) {
		return "", errors.New("the token must be one nonempty line of printable ASCII characters")
	}
	return token, nil
}

// Close closes the idle connections.
func (client *Client) Close() {
	transport, _ := client.trust.loadTransport()
	transport.CloseIdleConnections()
}

// GenerateRequestID returns a random request id.
func GenerateRequestID() string {
	var data [16]byte
	if _, err := rand.Read(data[:]); err != nil {
		panic(err)
	}
	return hex.EncodeToString(data[:])
}

// Pointer returns the address of a copy of value, for an optional field.
func Pointer[Value any](value Value) *Value { return &value }

// SubmitCommand returns a result only if the command is applied. Every attempt has the same request id and the same
// bytes, so the command takes effect at most once. An empty requestID is replaced by a random one.
func (client *Client) SubmitCommand(ctx context.Context, command Command, requestID string) (*Result, error) {
	return writeJSON[Result](ctx, client, http.MethodPost, "/v1/commands", command, requestID)
}

// PreviewCommand returns the changes that the command would make, and commits nothing.
func (client *Client) PreviewCommand(ctx context.Context, command Command) (*Preview, error) {
	return exchangeJSON[Preview](ctx, client, &request{method: http.MethodPost, target: "/v1/commands?dry_run=true"}, command)
}

// CancelCommand returns the final result for requestID: the command's own, applied or rejected, if it is in the log,
// and otherwise a rejection with the code "cancelled".
func (client *Client) CancelCommand(ctx context.Context, requestID string) (*Result, error) {
	if err := validateRequestID(requestID); err != nil {
		return nil, err
	}
	target := "/v1/commands/" + escapeSegment(requestID) + "/cancel"
	result, err := writeJSON[Result](ctx, client, http.MethodPost, target, nil, requestID)
	var requestError *RequestError
	if errors.As(err, &requestError) && requestError.Class == ErrRejected {
		return decodeJSON[Result](requestError.Body)
	}
	return result, err
}

func validateRequestID(requestID string) error {
	if !requestIDPattern.MatchString(requestID) {
		return fmt.Errorf("request id %q must be 1 to 128 printable ASCII characters, without outer spaces", requestID)
	}
	return nil
}
