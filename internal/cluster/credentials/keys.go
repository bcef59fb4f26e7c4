package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"
)

// reloadInterval is the least time between two reads of a credential's file.
const reloadInterval = time.Second

// ErrExpired means that the caller's own credential has expired, so that no server accepts it.
var ErrExpired = errors.New("expired")

// keySet is the part of a credential that a renewal replaces. It is immutable.
type keySet struct {
	keyPair  tls.Certificate
	roots    []*x509.Certificate
	rootPool *x509.CertPool
}

func (c *Credential) parseKeys() (keys *keySet, err error) {
	keys = &keySet{rootPool: x509.NewCertPool()}
	for block, rest := pem.Decode([]byte(c.Authority)); block != nil; block, rest = pem.Decode(rest) {
		root, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf(`the field "authority": %w`, err)
		}
		keys.roots = append(keys.roots, root)
		keys.rootPool.AddCert(root)
	}
	if len(keys.roots) == 0 {
		return nil, errors.New(`the field "authority" holds no PEM certificate`)
	}
	keys.keyPair, err = tls.X509KeyPair([]byte(c.Certificate), []byte(c.Key))
	return keys, err
}

// getKeys adopts a renewal of the credential's file. A file that is unreadable or has another identity changes nothing.
func (c *Credential) getKeys() *keySet {
	if c.path != "" && c.reloadMutex.TryLock() { // A stalled disk blocks only one caller.
		defer c.reloadMutex.Unlock()
		if time.Since(c.loadedAt) >= reloadInterval {
			renewed, err := ReadFile(c.path)
			if c.loadedAt = time.Now(); err == nil && renewed.ClusterID == c.ClusterID && renewed.identity == c.identity {
				c.keys.Store(renewed.keys.Load())
			}
		}
	}
	return c.keys.Load()
}

func (c *Credential) getClientCertificate(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
	keyPair := &c.getKeys().keyPair
	if expiry := keyPair.Leaf.NotAfter; time.Now().After(expiry) {
		return nil, &tls.CertificateVerificationError{Err: fmt.Errorf("the credential of %q %w at %s; run 'crashcut cluster renew'",
			c.identity.Name, ErrExpired, expiry.Format(time.RFC3339))}
	}
	return keyPair, nil
}

// verifyServer is the verification of package tls, with the present roots instead of a fixed Config.RootCAs.
func (c *Credential) verifyServer(connection tls.ConnectionState, role Role) error {
	return c.verifyPeer(connection, x509.VerifyOptions{DNSName: role.getServerName()})
}

func (c *Credential) verifyClient(connection tls.ConnectionState) error {
	return c.verifyPeer(connection, x509.VerifyOptions{KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
}

// verifyPeer accepts a certificate with MaximumLifetime before its start, because this machine's clock may be behind. The
// issuer's may instead have been ahead, so that would extend a shorter lifetime without a bound.
func (c *Credential) verifyPeer(connection tls.ConnectionState, options x509.VerifyOptions) error {
	options.Roots, options.CurrentTime = c.getKeys().rootPool, time.Now()
	leaf := connection.PeerCertificates[0]
	if options.CurrentTime.Before(leaf.NotBefore) && leaf.NotAfter.Sub(leaf.NotBefore) >= clockSkewAllowance+MaximumLifetime {
		options.CurrentTime = leaf.NotBefore
	}
	if _, err := leaf.Verify(options); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: connection.PeerCertificates, Err: err}
	}
	return nil
}

// IsClientValid reports whether the certificate that a handshake has verified is still unexpired and of a trusted root.
func (c *Credential) IsClientValid(connection *tls.ConnectionState) bool {
	leaf := connection.PeerCertificates[0]
	return !time.Now().After(leaf.NotAfter) &&
		slices.ContainsFunc(c.getKeys().roots, func(root *x509.Certificate) bool { return slices.Equal(root.SubjectKeyId, leaf.AuthorityKeyId) })
}
