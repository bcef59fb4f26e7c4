// Package credentials issues and checks the certificates that authenticate every connection.
//
// One certificate authority signs all certificates of a cluster. A certificate carries a name and a
// role, and peers are authorized by role, never by address.
package credentials

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
)

// Role determines what the holder of a certificate may do.
type Role string

// The roles. Only coordinators and workers can accept connections.
const (
	Coordinator Role = "coordinator"
	Worker      Role = "worker"
	// Operator is a developer who may also drain workers, revoke credentials and replace coordinators.
	Operator  Role = "operator"
	Developer Role = "developer"
)

// IsNode reports whether the role belongs to a machine of the cluster.
func (r Role) IsNode() bool { return r == Coordinator || r == Worker }

// getServerName returns the DNS name that only the certificates of this role carry.
func (r Role) getServerName() string { return string(r) + ".crashcut.invalid" }

// Identity is the subject of a certificate.
type Identity struct {
	Role Role   `json:"role"`
	Name string `json:"name"`
	// Serial is the hexadecimal serial number, which distinguishes credentials of the same name. A renewal keeps it.
	Serial string `json:"serial"`
	// MemberID, unless 0, is the only member as which a coordinator may use the credential.
	MemberID uint64 `json:"member_id,omitempty"`
}

func (i Identity) encodeSubject() pkix.Name {
	subject := pkix.Name{CommonName: i.Name, OrganizationalUnit: []string{string(i.Role)}, SerialNumber: i.Serial}
	if i.MemberID != 0 {
		subject.Locality = []string{strconv.FormatUint(i.MemberID, 10)}
	}
	return subject
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	units := certificate.Subject.OrganizationalUnit
	if len(units) != 1 {
		return Identity{}, fmt.Errorf("certificate %q has %d roles, expected 1", certificate.Subject.CommonName, len(units))
	}
	identity := Identity{Role: Role(units[0]), Name: certificate.Subject.CommonName}
	identity.Serial = cmp.Or(certificate.Subject.SerialNumber, certificate.SerialNumber.Text(16))
	var err error
	if len(certificate.Subject.Locality) > 0 {
		identity.MemberID, err = strconv.ParseUint(certificate.Subject.Locality[0], 10, 64)
	}
	return identity, err
}

// GetServerIdentity returns the identity in the certificate that a client has verified on connection.
func GetServerIdentity(connection *tls.ConnectionState) (Identity, error) {
	return parseIdentity(connection.PeerCertificates[0])
}

// GetPeerIdentity returns the identity in the client certificate of request, whose server must use NewServerTLS.
func GetPeerIdentity(request *http.Request) (Identity, error) {
	if request.TLS == nil || len(request.TLS.PeerCertificates) == 0 {
		return Identity{}, errors.New("the request has no verified client certificate")
	}
	return parseIdentity(request.TLS.PeerCertificates[0])
}

// RequireRole passes a request to next only if its client certificate has one of the roles.
func RequireRole(next http.Handler, roles ...Role) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, err := GetPeerIdentity(request)
		switch {
		case err != nil:
			http.Error(writer, err.Error(), http.StatusUnauthorized)
		case !slices.Contains(roles, identity.Role):
			http.Error(writer, fmt.Sprintf("role %q may not request %s", identity.Role, request.URL.Path), http.StatusForbidden)
		default:
			next.ServeHTTP(writer, request)
		}
	})
}
