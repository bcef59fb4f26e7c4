package wire

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// minimumKeyLength is the length of rand.Text, which has 128 random bits.
const minimumKeyLength = 26

// Key is the secret that the servers and clients of a cluster share. Both ends of a connection derive one Ed25519
// key pair from it, and prove its possession in a TLS 1.3 handshake.
type Key struct{ config *tls.Config }

// ReadKey reads the key file at path, which must give other users than its owner and group no access.
func ReadKey(path string) (*Key, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the key file: %w", err)
	}
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o007 != 0 {
		return nil, fmt.Errorf("the key file %s has mode %04o, expected no access for others", path, info.Mode().Perm())
	}
	secret := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	if len(secret) < minimumKeyLength {
		return nil, fmt.Errorf("the key in %s has %d bytes, expected at least %d", path, len(secret), minimumKeyLength)
	}
	return deriveKey(secret)
}

// EnsureKeyFile writes a random key to path unless that exists. Concurrent callers agree on one key.
func EnsureKeyFile(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".key-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = fmt.Fprintln(file, rand.Text())
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Link(file.Name(), path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func deriveKey(secret string) (*Key, error) {
	seed := sha256.Sum256([]byte(secret))
	privateKey := ed25519.NewKeyFromSeed(seed[:])
	publicKey, template := privateKey.Public().(ed25519.PublicKey), new(x509.Certificate)
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, err
	}
	return &Key{&tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, //nolint:gosec // VerifyConnection pins the public key, so there is no chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !publicKey.Equal(state.PeerCertificates[0].PublicKey) {
				return errors.New("the peer has a different key file")
			}
			return nil
		},
	}}, nil
}

// NewListener returns a view of listener whose connections carry data only for clients with k.
func (k *Key) NewListener(listener net.Listener) net.Listener {
	return tls.NewListener(listener, k.config)
}

// Dial is the package's Dial for servers that listen with k.
func (k *Key) Dial(ctx context.Context, addresses []string) (*TCPNetwork, error) {
	return dialServers(ctx, addresses, (&tls.Dialer{Config: k.config}).DialContext)
}

// outageErrors are the errors of a connection to a server that is down, restarting or unreachable.
var outageErrors = []error{
	syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.ECONNABORTED, syscall.EPIPE, io.EOF, io.ErrUnexpectedEOF,
	syscall.ETIMEDOUT, syscall.EHOSTUNREACH, syscall.EHOSTDOWN, syscall.ENETUNREACH,
}

// DialAvailable is Dial for addresses that are known to be right. The connection to a server that is down counts as lost, so the next
// request to it reconnects. Any other error, such as EMFILE, is returned.
func (k *Key) DialAvailable(ctx context.Context, addresses []string) (*TCPNetwork, error) {
	return dialServers(ctx, addresses, (&tls.Dialer{Config: k.config}).DialContext, outageErrors...)
}
