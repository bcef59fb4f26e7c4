package credentials

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"lakemoor.example/crashcut/test/testutil"
)

func TestHandshakeWorksWithAClockThatIsBehind(t *testing.T) {
	createAuthority := func() *Authority { return testutil.RequireValue(NewAuthority([]string{"a:1"}))(t) }
	authority := createAuthority()
	server := testutil.RequireValue(authority.Issue(Coordinator, "coordinator"))(t)
	member := testutil.RequireValue(authority.Issue(Developer, "ada"))(t)
	foreign := testutil.RequireValue(createAuthority().Issue(Developer, "ada"))(t)
	limited := testutil.RequireValue(authority.IssueIdentity(Identity{Role: Developer, Name: "bob"}, 12*time.Hour))(t)
	renewed := testutil.RequireValue(authority.Renew(member))(t)
	synctest.Test(t, func(t *testing.T) { // Its clock starts in the year 2000.
		for credential, expected := range map[*Credential]bool{member: true, renewed: true, limited: false, foreign: false, nil: false} {
			config := member.NewClientTLS(Coordinator)
			if config.GetClientCertificate = nil; credential != nil {
				config.GetClientCertificate = credential.getClientCertificate
			}
			clientEnd, serverEnd := net.Pipe()
			go func() { _, _ = tls.Client(clientEnd, config).Read(make([]byte, 1)) }()
			connection := tls.Server(serverEnd, server.NewServerTLS())
			err := connection.Handshake()
			if actual := err == nil && server.IsClientValid(new(connection.ConnectionState())); actual != expected || (err == nil) != expected {
				t.Errorf("the client is accepted: %t, expected %t; error: %v", actual, expected, err)
			}
			_ = serverEnd.Close() // A pipe has no error.
		}
	})
}
