package main

import (
	"errors"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestBatchDoesNotPassAfterARejectedResubmission(t *testing.T) {
	w := newWorkspace(t)
	w.startCluster()
	w.writeFile("a.star", "def run(io, rank):\n    io.mkdir('/a')\n")
	w.runCommand(0, "submit", "--batch", "night", "a.star")
	w.writeFile("a.star", "def run(io, rank:\n")
	w.runCommand(2, "submit", "--detach", "--batch", "night", "a.star")
	w.runCommand(0, "wait", "--batch", "night")
	testutil.ExpectKnownBug(t, "a batch has no record of an input that submit has rejected", errors.New("the batch passes"))
}
