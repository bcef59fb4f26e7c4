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

func TestRefusalOfMoreEntriesThanAManifestNeedsARemoval(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	arguments := []string{"a.star", "b.star", "c.star", "d.star", "e.star", "f.star"}
	for _, name := range append(arguments, "passed.star") {
		w.writeFile(name, "def run(io, rank):\n    io.mkdir('/a')\n")
	}
	w.runCommand(0, "submit", "--batch", "night", "passed.star")
	w.runCommand(2, append([]string{"submit", "--batch", "night", "--seeds", "10000"}, arguments...)...)
	w.runCommand(0, append([]string{"remove", "--batch", "night"}, arguments[:5]...)...)
	w.requireText(w.runCommand(3, "wait", "--batch", "night").stderr, "omitted-inputs", "60000")
	w.runCommand(0, "remove", "--batch", "night", "omitted-inputs")
	w.runCommand(0, "wait", "--batch", "night")
}

func TestRepetitionClearsTheRefusedSeedsOfADirectoryBehindManyOthers(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	w.writeFile("a.star", "def run(io, rank):\n    io.mkdir('/a')\n")
	directories := []string{"a", "b", "c", "d", "e", "last"} // With their seeds, they have over 50,000 entries.
	for _, directory := range directories {
		if err := os.Mkdir(filepath.Join(w.directory, directory), 0o755); err != nil {
			t.Fatal(err)
		}
		w.runCommand(0, "record", "a.star", "--output-directory", directory)
	}
	arguments := []string{"submit", "--detach", "--batch", "night", "--seeds", "10000"}
	w.runCommand(2, append(arguments, "last", "--label", strings.Repeat("x", 1100))...)
	w.runCommand(0, append(arguments, directories...)...)
	w.runCommand(0, "wait", "--batch", "night")
}
