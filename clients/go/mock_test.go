package clustermap

import (
	"context"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"
)

// mockCluster has one HTTPS server for each handler. Its client tries them in that order.
type mockCluster struct {
	*Client
	servers   []*httptest.Server
	directory string
	ctx       context.Context
}

func startMockCluster(t *testing.T, handlers ...http.HandlerFunc) *mockCluster {
	cluster := &mockCluster{directory: t.TempDir()}
	config := Config{ClusterID: "id", CAFile: filepath.Join(cluster.directory, "ca.pem"), Token: "token"}
	for _, handler := range handlers {
		server := httptest.NewUnstartedServer(handler)
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.StartTLS()
		t.Cleanup(server.Close)
		cluster.servers = append(cluster.servers, server)
		config.Members = append(config.Members, fmt.Sprintf("127.0.0.1:%d", server.Listener.Addr().(*net.TCPAddr).Port-1))
	}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cluster.servers[0].Certificate().Raw})
	requireSuccess(t, os.WriteFile(config.CAFile, certificate, 0o600))
	var err error
	cluster.Client, err = NewClient(config)
	requireSuccess(t, err)
	cluster.lastMember = cluster.members[0]
	var cancel context.CancelFunc
	cluster.ctx, cancel = context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	return cluster
}

func makeHandler(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	}
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireEqual[Value any](t *testing.T, actual, expected Value) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("actual %+v, expected %+v", actual, expected)
	}
}
