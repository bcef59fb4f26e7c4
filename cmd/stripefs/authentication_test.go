package main

import (
	"crypto/tls"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/test/testutil"
)

func TestServerRejectsClientWithoutCredential(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	network := testutil.RequireValue(wire.Dial(t.Context(), cluster.addresses[:]))(t)
	defer network.Close()
	if _, err := network.Exchange([]wire.Request{{Message: []byte("request")}}); err == nil {
		t.Error("a client without TLS gets a response")
	}
	dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}
	connection := wire.NewConnection(testutil.RequireValue(dialer.DialContext(t.Context(), "tcp", cluster.addresses[0]))(t))
	defer connection.Close()
	if _, err := connection.Call([]byte("request")); err == nil {
		t.Error("a client without a certificate gets a response")
	}
	cluster.connectClient()
}

func TestInvalidKeyFileIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	for expected, keyFile := range map[string]struct {
		content string
		mode    os.FileMode
	}{
		"different key file":   {strings.Repeat("k", 32), 0o600},
		"expected at least 26": {"short", 0o600},
		"has mode 0644":        {strings.Repeat("k", 32), 0o644},
	} {
		keyPath := filepath.Join(t.TempDir(), "key")
		requireNoError(t, os.WriteFile(keyPath, []byte(keyFile.content), 0o600))
		requireNoError(t, os.Chmod(keyPath, keyFile.mode))
		arguments := []string{"run", "--key-file", keyPath, cluster.getServersFlag(), everyCallScript}
		output, err := exec.CommandContext(t.Context(), stripefsPath, arguments...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("got %v and %q, expected an error with %q", err, output, expected)
		}
	}
}
