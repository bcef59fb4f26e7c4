package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestRunningClusterRefusesMisuse(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	serversFlag, killServers := startServers(t, directory)
	defer killServers()
	addresses := strings.Split(serversFlag, ",")
	addresses[3], addresses[4] = addresses[4], addresses[3]
	for expected, arguments := range map[string][]string{
		"metadata0 is in use":           {"recover", directory},
		"storage3 is in use":            {"serve", "storage3", filepath.Join(directory, "storage3")},
		"address 4 is that of storage2": {"run", strings.Join(addresses, ","), everyCallScript},
	} {
		command := exec.CommandContext(t.Context(), stripefsPath, arguments...)
		if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != exitFailure || !strings.Contains(string(output), expected) {
			t.Errorf("%q: %v and %q, expected exit status %d and %q", arguments, command.ProcessState, output, exitFailure, expected)
		}
	}
}
