package credentials

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

const (
	// MaximumLifetime is that of an authority's key, and the default of a credential.
	MaximumLifetime = 10 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates for machines whose clocks are behind.
	clockSkewAllowance = 30 * 24 * time.Hour
)

func isValidName(name string) bool {
	const maximumLength = 64 // That of an X.509 common name.
	return name != "" && utf8.RuneCountInString(name) <= maximumLength && !strings.ContainsFunc(name, func(character rune) bool {
		return !unicode.In(character, unicode.Letter, unicode.Mark, unicode.Number) && !strings.ContainsRune("._@-", character)
	})
}

// Authority issues the credentials of one cluster. No node needs it.
type Authority struct {
	Version int `json:"version"`
	// Coordinators and StorageNodes are copied into each issued credential.
	Coordinators []string `json:"coordinators"`
	StorageNodes []string `json:"storage_nodes,omitempty"`
	Certificate  string   `json:"certificate"`
	Key          string   `json:"key"`
	// ClusterID is set by the first rotation. The other fields are set during one; see Rotate.
	ClusterID           string `json:"cluster_id,omitempty"`
	NextCertificate     string `json:"next_certificate,omitempty"`
	NextKey             string `json:"next_key,omitempty"`
	PreviousCertificate string `json:"previous_certificate,omitempty"`
}

// NewAuthority creates the authority of a cluster whose coordinators have the given HOST:PORT addresses.
func NewAuthority(coordinators []string) (*Authority, error) {
	certificate, key, err := createAuthorityCertificate()
	if err != nil {
		return nil, err
	}
	return &Authority{Version: formatVersion, Coordinators: coordinators, Certificate: certificate, Key: key}, nil
}

func createAuthorityCertificate() (certificatePEM, keyPEM string, err error) {
	return createCertificate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "crashcut cluster authority"},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, nil, MaximumLifetime)
}

// ReadAuthority reads a file that Authority.WriteFile wrote.
func ReadAuthority(path string) (*Authority, error) {
	var authority Authority
	if err := readVersionedFile(path, &authority, &authority.Version); err != nil {
		return nil, err
	}
	issuer, err := tls.X509KeyPair([]byte(authority.Certificate), []byte(authority.Key))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !issuer.Leaf.IsCA {
		return nil, fmt.Errorf("%s: the certificate is not a certificate authority", path)
	}
	return &authority, nil
}

// WriteFile stores the authority durably. Only the owner can read a new file.
func (a *Authority) WriteFile(path string) error { return writePrivateFile(path, a) }

// GetClusterID returns the ID of the authority's cluster.
func (a *Authority) GetClusterID() string {
	return cmp.Or(a.ClusterID, computeClusterID(a.Certificate))
}

// Issue is IssueIdentity with MaximumLifetime.
func (a *Authority) Issue(role Role, name string) (*Credential, error) {
	return a.IssueIdentity(Identity{Role: role, Name: name}, MaximumLifetime)
}

// IssueIdentity creates a credential with a new key. An empty identity.Serial means a new one.
func (a *Authority) IssueIdentity(identity Identity, lifetime time.Duration) (*Credential, error) {
	role, name := identity.Role, identity.Name
	if lifetime < time.Second {
		return nil, fmt.Errorf("lifetime is %s, expected at least 1s", lifetime)
	}
	if identity.MemberID != 0 && role != Coordinator {
		return nil, fmt.Errorf("a member ID needs the role %s, got %q", Coordinator, role)
	}
	if !role.IsNode() && role != Operator && role != Developer {
		return nil, fmt.Errorf("role is %q, expected developer, operator, worker or coordinator", role)
	}
	if !isValidName(name) {
		return nil, fmt.Errorf("credential name %q must be 1 to 64 letters, digits or the characters . _ @ -", name)
	}
	issuer, err := tls.X509KeyPair([]byte(a.Certificate), []byte(a.Key))
	if err != nil {
		return nil, fmt.Errorf("certificate authority: %w", err)
	}
	template := &x509.Certificate{
		Subject:     identity.encodeSubject(),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if role.IsNode() {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{role.getServerName()}
	}
	if role == Coordinator {
		if err := addHostNames(template, a.Coordinators); err != nil {
			return nil, err
		}
	}
	certificate, key, err := createCertificate(template, &issuer, min(lifetime, MaximumLifetime))
	if err != nil {
		return nil, err
	}
	credential := &Credential{Version: formatVersion, Coordinators: a.Coordinators, StorageNodes: a.StorageNodes,
		Authority: a.Certificate + a.NextCertificate + a.PreviousCertificate, ClusterID: a.GetClusterID(),
		Certificate: certificate, Key: key}
	return credential, credential.parseCertificates()
}

// addHostNames lets browsers and metrics collectors, which verify the host name, accept a coordinator.
func addHostNames(template *x509.Certificate, addresses []string) error {
	for _, address := range addresses {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return fmt.Errorf("coordinator address: %w", err)
		}
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return nil
}

// createCertificate returns a PEM certificate and its new PEM key. A nil issuer self-signs.
func createCertificate(
	template *x509.Certificate, issuer *tls.Certificate, lifetime time.Duration,
) (certificatePEM, keyPEM string, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", "", err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-clockSkewAllowance), now.Add(lifetime)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return "", "", err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return "", "", err
	}
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})),
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})), nil
}
