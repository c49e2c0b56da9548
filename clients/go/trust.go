package clustermap

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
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
	keySeparatorPattern  = regexp.MustCompile(`[\s:]`)
	authorityNamePattern = regexp.MustCompile(`^clustermap [0-9a-f]{32}$`)
	keyPattern           = regexp.MustCompile(`^[0-9a-f]{64}$`)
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
	roots := parseCertificates([]byte(caText))
	if len(roots) == 0 {
		return trust.transport, fmt.Errorf("ca_file %s has no certificate", trust.caFile)
	}
	deniedKeys, err := parseDeniedKeys(deniedKeysText)
	if err != nil {
		return trust.transport, fmt.Errorf("%s: %w", deniedKeysFile, err)
	}
	dialTLS := func(ctx context.Context, network, address string) (net.Conn, error) {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		verifyConnection := func(state tls.ConnectionState) error {
			key := fmt.Sprintf("%x", sha256.Sum256(state.PeerCertificates[0].RawSubjectPublicKeyInfo))
			if deniedKeys[key] {
				return fmt.Errorf("the server's key %s is in %s", key, deniedKeysFile)
			}
			return verifyChain(state.PeerCertificates, roots, host)
		}
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		// verifyConnection replaces the verification that this skips.
		dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true, VerifyConnection: verifyConnection}}
		return dialer.DialContext(ctx, network, address)
	}
	if trust.transport != nil {
		trust.transport.CloseIdleConnections()
	}
	trust.caText, trust.deniedKeysText = caText, deniedKeysText
	trust.transport = &http.Transport{
		DialTLSContext:      dialTLS,
		MaxIdleConnsPerHost: maxIdleConnectionsPerMember,
		IdleConnTimeout:     idleConnectionTimeout,
	}
	return trust.transport, nil
}

func parseCertificates(text []byte) []*x509.Certificate {
	var certificates []*x509.Certificate
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

// verifyChain verifies a server's certificates for host. After a rotation they include links, newest first, by which a
// CA certifies its successor under the same name. RFC 5280 exempts those from the path length, and crypto/x509 does
// not, so each valid link becomes a root.
func verifyChain(chain, roots []*x509.Certificate, host string) error {
	options := x509.VerifyOptions{DNSName: host, Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
	for _, root := range roots {
		options.Roots.AddCert(root)
	}
	for index := len(chain) - 1; index > 0; index-- {
		if isValidLink(chain[index], options.Roots) {
			options.Roots.AddCert(chain[index])
		} else {
			options.Intermediates.AddCert(chain[index])
		}
	}
	_, err := chain[0].Verify(options)
	return err
}

// Only the cluster's own CA has links. A new root would escape the name constraints of any other.
func isValidLink(link *x509.Certificate, roots *x509.CertPool) bool {
	if !link.IsCA || !bytes.Equal(link.RawSubject, link.RawIssuer) || !authorityNamePattern.MatchString(link.Subject.CommonName) {
		return false
	}
	_, err := link.Verify(x509.VerifyOptions{Roots: roots})
	return err == nil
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
