package clustermap

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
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

// encodeQuery converts the JSON fields of the struct query. A list becomes a repeated parameter. A string keeps its
// bytes, because an object's name need not be UTF-8.
func encodeQuery(query any) url.Values {
	values, fields := url.Values{}, reflect.Indirect(reflect.ValueOf(query))
	for index := 0; index < fields.NumField(); index++ {
		name, _, _ := strings.Cut(fields.Type().Field(index).Tag.Get("json"), ",")
		switch field := reflect.Indirect(fields.Field(index)); field.Kind() {
		case reflect.Invalid:
		case reflect.Slice:
			for elementIndex := 0; elementIndex < field.Len(); elementIndex++ {
				values.Add(name, fmt.Sprint(field.Index(elementIndex)))
			}
		case reflect.Float64:
			values.Add(name, strconv.FormatFloat(field.Float(), 'f', -1, 64))
		default:
			values.Add(name, fmt.Sprint(field))
		}
	}
	return values
}

// validateStrings fails for a string in value that is not UTF-8, which json.Marshal would silently alter.
func validateStrings(value reflect.Value) (err error) {
	switch value.Kind() {
	case reflect.String:
		if !utf8.ValidString(value.String()) {
			return fmt.Errorf("the string %q in the request's body is not UTF-8", value.String())
		}
	case reflect.Pointer, reflect.Interface:
		return validateStrings(value.Elem())
	case reflect.Struct:
		for index := 0; index < value.NumField() && err == nil; index++ {
			err = validateStrings(value.Field(index))
		}
	case reflect.Slice:
		for index := 0; index < value.Len() && err == nil; index++ {
			err = validateStrings(value.Index(index))
		}
	case reflect.Map:
		for entry := value.MapRange(); err == nil && entry.Next(); {
			if err = validateStrings(entry.Key()); err == nil {
				err = validateStrings(entry.Value())
			}
		}
	}
	return err
}

func decodeJSON[Value any](data []byte) (*Value, error) {
	value := new(Value)
	if err := json.Unmarshal(data, value); err != nil {
		return nil, fmt.Errorf("cannot decode the response as %T: %w", *value, err)
	}
	return value, nil
}

func exchangeJSON[Value any](ctx context.Context, client *Client, request *request, body any) (_ *Value, err error) {
	// A member ignores a trailing slash, so an empty name would reach the route of the list.
	if path, _, _ := strings.Cut(request.target, "?"); strings.Contains(path+"/", "//") {
		return nil, fmt.Errorf("the name or id in the path %q is empty", path)
	}
	if body != nil {
		if err := validateStrings(reflect.ValueOf(body)); err != nil {
			return nil, err
		}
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
	return exchangeJSON[Value](ctx, client, makeReadRequest(path, query), nil)
}

func makeReadRequest(path string, query any) *request {
	values := encodeQuery(query)
	request := &request{method: http.MethodGet, target: path}
	if len(values) > 0 {
		request.target += "?" + values.Encode()
	}
	if waitMs, err := strconv.Atoi(findNonempty(values.Get("wait_ms"), values.Get("timeout_ms"))); err == nil {
		request.wait = time.Duration(waitMs) * time.Millisecond
	} else if path == "/v1/barrier" {
		request.wait = defaultBarrierTimeout
	}
	return request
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
