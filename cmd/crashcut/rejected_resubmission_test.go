package main

import (
	"errors"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestBatchDoesNotPassAfterARejectedResubmission(t *testing.T) {
	w := newWorkspace(t)
	w.startCluster("--maximum-retained-jobs", "1")
	const script = "def run(io, rank):\n    io.mkdir('/a')\n"
	w.writeFile("a.star", script)
	w.runCommand(0, "submit", "--batch", "night", "a.star")
	w.writeFile("a.star", "def run(io, rank:\n")
	w.runCommand(2, "submit", "--detach", "--batch", "night", "a.star")
	for _, command := range []string{"wait", "report", "resume", "continue"} {
		w.requireText(w.runCommand(3, command, "--batch", "night").stderr, `no job for the input "a"`)
	}
	w.writeFile("a.star", script)
	w.runCommand(0, "submit", "--detach", "--batch", "night", "a.star")
	w.runCommand(0, "wait", "--batch", "night")

	w.writeFile("b.star", script)
	w.runCommand(4, "submit", "--detach", "--batch", "night", "a.star", "--seed", "7")
	w.runCommand(4, "submit", "--detach", "--batch", "night", "a.star", "b.star")
	w.requireText(w.runCommand(3, "wait", "--batch", "night").stderr, `no job for the input "a"`, `no job for the input "b"`)
}

func TestBatchDoesNotPassAfterARejectionUnderAnotherContract(t *testing.T) {
	w := newWorkspace(t)
	w.startCluster()
	w.writeFile("a.star", "def run(io, rank:\n")
	w.runCommand(2, "submit", "--batch", "night", "a.star", "--contract", "strict")
	w.writeFile("a.star", "def run(io, rank):\n    io.mkdir('/a')\n")
	w.runCommand(0, "submit", "--batch", "night", "a.star")
	w.runCommand(0, "wait", "--batch", "night")
	testutil.ExpectKnownBug(t, "a job under one contract counts for an input that was rejected under another", errors.New("the batch passes"))
}

func TestBatchPassesAfterTheCorrectionOfAModule(t *testing.T) {
	w := newWorkspace(t)
	w.startCluster()
	w.writeFile("job.star", "load('library.star', 'NAME')\ndef run(io, rank):\n    io.mkdir(NAME)\n")
	w.writeFile("library.star", "NAME = '/a\n")
	w.requireText(w.runCommand(2, "submit", "--batch", "night", ".").stderr, "library.star:1")
	w.writeFile("library.star", "NAME = '/a'\n")
	w.runCommand(0, "submit", "--batch", "night", ".")
	w.runCommand(0, "wait", "--batch", "night")
}

func TestDeclarationsOfOneCommandAreBounded(t *testing.T) {
	w := newWorkspace(t)
	w.startCluster()
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		w.writeFile(name+".star", "def run(io, rank:\n")
	}
	w.requireText(w.runCommand(2, "submit", "--detach", "--batch", "night", "--seeds", "10000", ".").stderr, "at most 50000 inputs, got 60000")
}
