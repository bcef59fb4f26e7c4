package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestBatchDoesNotPassAfterARefusedManifest(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster("--maximum-ledger-bytes", "1000000")
	const script = "def run(io, rank):\n    io.mkdir('/a')\n"
	w.writeFile("a.star", script)
	w.runCommand(0, "submit", "--batch", "night", "a.star")

	w.runCommand(2, "submit", "--detach", "--batch", "night", "a.star", "--label", strings.Repeat("x", 1100))
	w.requireText(w.runCommand(3, "wait", "--batch", "night").stderr, "a.star", "longer than")
	w.runCommand(0, "submit", "--batch", "night", "a.star")
	w.runCommand(0, "wait", "--batch", "night")

	arguments := []string{"submit", "--detach", "--batch", "night"}
	for index := range 1000 { // Not even one entry per argument fits.
		arguments = append(arguments, fmt.Sprintf("missing%d.star", index))
	}
	if err := w.newCommand(arguments...).Run(); err == nil {
		t.Fatal("the submission has succeeded, expected a refusal")
	}
	w.requireText(w.runCommand(3, "wait", "--batch", "night").stderr, "missing0.star", "999 other arguments")
}

func TestRefusedManifestRecordsEachSeed(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	if err := os.Mkdir(filepath.Join(w.directory, "scripts"), 0o755); err != nil {
		t.Fatal(err)
	}
	w.writeFile("scripts/a.star", "def run(io, rank):\n    io.mkdir('/a')\n")
	for index, argument := range []string{"scripts/a.star", "scripts"} {
		batch := fmt.Sprint("night", index)
		w.runCommand(2, "submit", "--detach", "--batch", batch, argument, "--seed", "1", "--seeds", "3", "--label", strings.Repeat("x", 1100))
		for _, seed := range []string{"1", "3"} {
			w.runCommand(0, "submit", "--detach", "--batch", batch, argument, "--seed", seed)
			w.requireText(w.runCommand(3, "wait", "--batch", batch).stderr, "longer than")
		}
		w.runCommand(0, "submit", "--detach", "--batch", batch, argument, "--seed", "1", "--seeds", "3")
		w.runCommand(0, "wait", "--batch", batch)
	}
}
