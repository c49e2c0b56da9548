package clustermap

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// defaultBarrierTimeout is the gateway's default for timeout_ms.
const defaultBarrierTimeout = 10 * time.Second

func escapeSegment(value any) string { return url.PathEscape(fmt.Sprint(value)) }

// encodeCommand puts the field "type" before the JSON fields of the struct fields.
func encodeCommand(name string, fields any) ([]byte, error) {
	data, err := json.Marshal(fields)
	if err != nil {
		return nil, err
	}
	if len(data) == len("{}") {
		return fmt.Appendf(nil, `{"type":%q}`, name), nil
	}
	return fmt.Appendf(nil, `{"type":%q,%s`, name, data[1:]), nil
}

// encodeQuery converts the JSON fields of the struct query. A list becomes a repeated parameter.
func encodeQuery(query any) (url.Values, error) {
	data, err := json.Marshal(query)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	var fields map[string]any
	if err := decoder.Decode(&fields); err != nil {
		return nil, err
	}
	values := url.Values{}
	for name, value := range fields {
		elements, isList := value.([]any)
		if !isList {
			elements = []any{value}
		}
		for _, element := range elements {
			values.Add(name, fmt.Sprint(element))
		}
	}
	return values, nil
}

func decodeJSON[Value any](data []byte) (*Value, error) {
	value := new(Value)
	if err := json.Unmarshal(data, value); err != nil {
		return nil, fmt.Errorf("cannot decode the response as %T: %w", *value, err)
	}
	return value, nil
}

func exchangeJSON[Value any](ctx context.Context, client *Client, request *request, body any) (_ *Value, err error) {
	if body != nil {
		if request.body, err = json.Marshal(body); err != nil {
			return nil, err
		}
	}
	data, err := client.sendRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	return decodeJSON[Value](data)
}

func readJSON[Value any](ctx context.Context, client *Client, path string, query any) (*Value, error) {
	values, err := encodeQuery(query)
	if err != nil {
		return nil, err
	}
	request := &request{method: http.MethodGet, target: path}
	if len(values) > 0 {
		request.target += "?" + values.Encode()
	}
	if waitMs, err := strconv.Atoi(findNonempty(values.Get("wait_ms"), values.Get("timeout_ms"))); err == nil {
		request.wait = time.Duration(waitMs) * time.Millisecond
	} else if path == "/v1/barrier" {
		request.wait = defaultBarrierTimeout
	}
	return exchangeJSON[Value](ctx, client, request, nil)
}

func writeJSON[Value any](
	ctx context.Context, client *Client, method, target string, body any, requestID string,
) (*Value, error) {
	if requestID == "" {
		requestID = GenerateRequestID()
	}
	if err := validateRequestID(requestID); err != nil {
		return nil, err
	}
	return exchangeJSON[Value](ctx, client, &request{method: method, target: target, requestID: requestID}, body)
}
