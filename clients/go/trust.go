package clustermap

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"
)

const (
	maxIdleConnectionsPerMember = 256
	idleConnectionTimeout       = time.Minute
	handshakeTimeout            = 10 * time.Second
)

var (
	keySeparatorPattern = regexp.MustCompile(`[\s:]`)
	keyPattern          = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

// trust owns the connections that the CA file and the deny list beside it permit. Thread-safe.
type trust struct {
	caFile string

	mutex                  sync.Mutex
	caText, deniedKeysText string
	transport              *http.Transport
}

// loadTransport returns the connection pool for the current contents of both files. A change replaces the pool, so
// no request uses a connection that older contents permitted. With an error, it returns the previous pool.
func (trust *trust) loadTransport() (*http.Transport, error) {
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	caText, err := readText(trust.caFile)
	if err != nil {
		return trust.transport, fmt.Errorf("cannot read ca_file: %w", err)
	}
	deniedKeysFile := filepath.Join(filepath.Dir(trust.caFile), "denied_keys.txt")
	deniedKeysText, err := readText(deniedKeysFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return trust.transport, fmt.Errorf("cannot read the deny list: %w", err)
	}
	if trust.transport != nil && caText == trust.caText && deniedKeysText == trust.deniedKeysText {
		return trust.transport, nil
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(caText)) {
		return trust.transport, fmt.Errorf("ca_file %s has no certificate", trust.caFile)
	}
	deniedKeys, err := parseDeniedKeys(deniedKeysText)
	if err != nil {
		return trust.transport, fmt.Errorf("%s: %w", deniedKeysFile, err)
	}
	checkKey := func(state tls.ConnectionState) error {
		key := fmt.Sprintf("%x", sha256.Sum256(state.PeerCertificates[0].RawSubjectPublicKeyInfo))
		if deniedKeys[key] {
			return fmt.Errorf("the server's key %s is in %s", key, deniedKeysFile)
		}
		return nil
	}
	if trust.transport != nil {
		trust.transport.CloseIdleConnections()
	}
	trust.caText, trust.deniedKeysText = caText, deniedKeysText
	trust.transport = &http.Transport{
		TLSClientConfig:     &tls.Config{RootCAs: roots, VerifyConnection: checkKey},
		TLSHandshakeTimeout: handshakeTimeout,
		MaxIdleConnsPerHost: maxIdleConnectionsPerMember,
		IdleConnTimeout:     idleConnectionTimeout,
	}
	return trust.transport, nil
}

func parseDeniedKeys(text string) (map[string]bool, error) {
	keys := map[string]bool{}
	for index, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		key := strings.ToLower(keySeparatorPattern.ReplaceAllString(line, ""))
		if key != "" && !keyPattern.MatchString(key) {
			return nil, fmt.Errorf("line %d: expected 64 hexadecimal digits", index+1)
		}
		keys[key] = true
	}
	return keys, nil
}
