package credentials

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func newAuthority(t *testing.T) *Authority {
	t.Helper()
	authority, err := NewAuthority([]string{"127.0.0.1:1"})
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

func issueCredential(t *testing.T, authority *Authority, role Role) *Credential {
	t.Helper()
	credential, err := authority.Issue(role, "zoë")
	if err != nil {
		t.Fatal(err)
	}
	return credential
}

// callServer starts a server that admits workers, and returns the status and body that client receives.
func callServer(t *testing.T, credential *Credential, client *http.Client) (string, error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := credential.NewHTTPServer(RequireRole(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, _ := GetPeerIdentity(request)
		fmt.Fprint(writer, identity.Name, " ", identity.Serial)
	}), Worker))
	server.ErrorLog = log.New(io.Discard, "", 0)
	go func() { _ = server.ServeTLS(listener, "", "") }()
	defer server.Close()
	response, err := client.Get("https://" + listener.Addr().String())
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(body)), err
}

func TestConnectionsAreAuthorizedByRole(t *testing.T) {
	authority := newAuthority(t)
	coordinator, worker, developer := issueCredential(t, authority, Coordinator), issueCredential(
		t,
		authority,
		Worker,
	), issueCredential(t, authority, Developer)
	if reply, err := callServer(t, coordinator, worker.NewHTTPClient(Coordinator)); reply != "200 zoë "+worker.GetIdentity().Serial {
		t.Errorf("worker: %q, %v", reply, err)
	}
	if reply, err := callServer(t, coordinator, developer.NewHTTPClient(Coordinator)); !strings.HasPrefix(reply, "403") {
		t.Errorf("developer: %q, %v, expected 403", reply, err)
	}

	anonymous, foreign := worker.NewClientTLS(Coordinator), worker.NewClientTLS(Coordinator)
	anonymous.GetClientCertificate, foreign.GetClientCertificate = nil, issueCredential(t, newAuthority(t), Worker).getClientCertificate
	for name, test := range map[string]struct {
		server *Credential
		client *http.Client
	}{
		"no client certificate":    {coordinator, &http.Client{Transport: &http.Transport{TLSClientConfig: anonymous}}},
		"client of other cluster":  {coordinator, &http.Client{Transport: &http.Transport{TLSClientConfig: foreign}}},
		"server of other cluster":  {issueCredential(t, newAuthority(t), Coordinator), worker.NewHTTPClient(Coordinator)},
		"worker as coordinator":    {worker, worker.NewHTTPClient(Coordinator)},
		"developer as coordinator": {developer, worker.NewHTTPClient(Coordinator)},
		"developer as worker":      {developer, worker.NewHTTPClient(Worker)},
	} {
		if reply, err := callServer(t, test.server, test.client); err == nil {
			t.Errorf("%s: the connection was accepted: %q", name, reply)
		}
	}
}

func TestDirectoryIsPrivateAndStable(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new", "credentials")
	if err := newAuthority(t).WriteDirectory(directory); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(directory, ClientFileName)
	first, err := ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	authority, err := ReadAuthority(filepath.Join(directory, AuthorityFileName))
	if err != nil {
		t.Fatal(err)
	}
	if err := authority.WriteDirectory(directory); err != nil {
		t.Fatal(err)
	}
	if second, err := ReadFile(path); err != nil || second.GetIdentity() != first.GetIdentity() || first.GetIdentity().Role != Operator {
		t.Errorf("the operator's credential changed or has the wrong role: %v", err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("%s is not private: %v", path, err)
	}
	if _, err := ReadAuthority(path); err == nil {
		t.Error("a credential was accepted as the authority")
	}
}

func TestReadFileNamesTheFileAndTheCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "client.json")
	if err := issueCredential(t, newAuthority(t), Developer).WriteFile(path); err != nil {
		t.Fatal(err)
	}
	valid, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	replace := func(old, replacement string) []byte { return bytes.ReplaceAll(valid, []byte(old), []byte(replacement)) }
	for expected, content := range map[string][]byte{
		"":                    append([]byte("\uFEFF"), replace("\n", "\r\n")...),
		"unexpected end":      valid[:len(valid)/2],
		"format version is 2": replace(`"version": 1`, `"version": 2`),
		`"coordinators"`:      replace(`"127.0.0.1:1"`, ""),
		`"authority"`:         replace(`"authority"`, `"other"`),
	} {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := ReadFile(path)
		if (err == nil) != (expected == "") || err != nil && (!strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), path)) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestIssueRejectsInvalidSubjects(t *testing.T) {
	for role, name := range map[Role]string{Developer: "*", Worker: "", "root": "ada"} {
		if _, err := newAuthority(t).Issue(role, name); err == nil {
			t.Errorf("role %q and name %q were accepted", role, name)
		}
	}
}

func TestOnlyConsecutiveStepsOfARotationAcceptEachOther(t *testing.T) {
	authority := newAuthority(t)
	workers := []*Credential{issueCredential(t, authority, Worker)}
	for index := range RotationStepCount {
		step, rotationError := authority.Rotate()
		renewed, err := authority.Renew(workers[index])
		if rotationError != nil || err != nil || step != index+1 {
			t.Fatalf("step %d: %v, %v", step, rotationError, err)
		}
		if workers = append(workers, renewed); renewed.identity != workers[0].identity || renewed.ClusterID != workers[0].ClusterID {
			t.Errorf("step %d gives the identity %+v in the cluster %s", step, renewed.identity, renewed.ClusterID)
		}
	}
	for serverStep, server := range workers {
		for clientStep, client := range workers {
			_, err := callServer(t, server, client.NewHTTPClient(Worker))
			if isExpected := max(serverStep-clientStep, clientStep-serverStep) <= 1; (err == nil) != isExpected {
				t.Errorf("a client of step %d and a server of step %d give the error %v", clientStep, serverStep, err)
			}
		}
	}
	if _, err := authority.Renew(workers[0]); err == nil {
		t.Error("a credential of the retired key was renewed")
	}
}
