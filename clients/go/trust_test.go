package clustermap

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"strings"
	"testing"
	"time"
)

type certifiedKey struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

// issueCertificate returns the certificate of a server at host, or of a CA if host is empty. issuer is nil for a root.
func issueCertificate(t *testing.T, issuer *certifiedKey, host string) *certifiedKey {
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	requireSuccess(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour), BasicConstraintsValid: true}
	if host == "" {
		template.Subject = pkix.Name{CommonName: "clustermap " + strings.Repeat("0", 32)}
		template.IsCA, template.MaxPathLenZero = true, true
	} else {
		template.DNSNames = []string{host}
	}
	if issuer == nil {
		issuer = &certifiedKey{template, key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, publicKey, issuer.key)
	requireSuccess(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	requireSuccess(t, err)
	return &certifiedKey{certificate, key}
}

func TestServerWithAnotherRootOrHostIsRefused(t *testing.T) {
	root := issueCertificate(t, nil, "")
	isAccepted := func(link *certifiedKey, host string) bool {
		chain := []*x509.Certificate{issueCertificate(t, link, host).certificate, link.certificate}
		return verifyChain(chain, []*x509.Certificate{root.certificate}, "map1") == nil
	}
	requireEqual(t, isAccepted(issueCertificate(t, root, ""), "map1"), true)
	requireEqual(t, isAccepted(issueCertificate(t, root, ""), "map2"), false)
	requireEqual(t, isAccepted(issueCertificate(t, nil, ""), "map1"), false)
	requireEqual(t, isAccepted(issueCertificate(t, root, "map2"), "map1"), false)
}
