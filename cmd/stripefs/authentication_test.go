package main

import (
	"errors"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestServerRejectsClientWithoutCredential(t *testing.T) {
	t.Parallel()
	client, _ := startCluster(t, t.TempDir()).connectClient()
	var violation error
	if _, err := client.ListPath("/"); err == nil {
		violation = errors.New("a client without a credential lists the root directory")
	}
	testutil.ExpectKnownBug(t, "`stripefs serve` has no authentication", violation)
}
