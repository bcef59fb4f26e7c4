package credentials_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/test/testutil"
)

func TestReplacementKeepsTheLinkAndTheMode(t *testing.T) {
	authority := testutil.RequireValue(credentials.NewAuthority([]string{"localhost:1"}))(t)
	path, link := filepath.Join(t.TempDir(), "worker.json"), filepath.Join(t.TempDir(), "link.json")
	issued := testutil.RequireValue(authority.Issue(credentials.Worker, "worker"))(t)
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chmod(path, 0o640), os.Symlink(path, link), issued.WriteFile(link)); err != nil {
		t.Fatal(err)
	}
	if actual := testutil.RequireValue(credentials.ReadFile(path))(t).GetIdentity(); actual != issued.GetIdentity() {
		t.Errorf("the link's target has the identity %v, expected %v", actual, issued.GetIdentity())
	}
	if mode := testutil.RequireValue(os.Stat(path))(t).Mode(); mode != 0o640 {
		t.Errorf("the mode is %v, expected 0640", mode)
	}
}

func TestReplacementIsNotReadableByAllUsers(t *testing.T) {
	authority := testutil.RequireValue(credentials.NewAuthority([]string{"localhost:1"}))(t)
	path := filepath.Join(t.TempDir(), "authority.json")
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chmod(path, 0o644), authority.WriteFile(path)); err != nil {
		t.Fatal(err)
	}
	if mode := testutil.RequireValue(os.Stat(path))(t).Mode(); mode != 0o600 {
		t.Errorf("the mode is %v, expected 0600", mode)
	}
}
