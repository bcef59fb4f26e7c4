package main

import (
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestBatchDoesNotPassAfterARejectedResubmission(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster("--maximum-retained-jobs", "1")
	const script = "def run(io, rank):\n    io.mkdir('/a')\n"
	w.writeFile("a.star", script)
	w.runCommand(0, "submit", "--batch", "night", "a.star")
	w.writeFile("a.star", "def run(io, rank:\n")
	w.runCommand(2, "submit", "--detach", "--batch", "night", "a.star")
	for _, command := range []string{"wait", "report", "resume", "continue"} {
		w.requireText(w.runCommand(3, command, "--batch", "night").stderr, "no job for the input", "/a.star")
	}
	w.writeFile("a.star", script)
	w.runCommand(0, "submit", "--detach", "--batch", "night", "a.star")
	w.runCommand(0, "wait", "--batch", "night")

	w.writeFile("b.star", script)
	w.runCommand(4, "submit", "--detach", "--batch", "night", "a.star", "--seed", "7")
	w.runCommand(4, "submit", "--detach", "--batch", "night", "a.star", "b.star")
	w.requireText(w.runCommand(3, "wait", "--batch", "night").stderr, `/a.star": the service retains`, `/b.star": the service retains`)
}

func TestBatchDoesNotPassAfterARejectionUnderAnotherContract(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	w.writeFile("a.star", "def run(io, rank:\n")
	w.runCommand(2, "submit", "--batch", "night", "a.star", "--contract", "strict")
	w.writeFile("a.star", "def run(io, rank):\n    io.mkdir('/a')\n")
	w.runCommand(0, "submit", "--batch", "night", "a.star")
	w.runCommand(3, "wait", "--batch", "night")
	w.requireText(w.runCommand(0, "status", "--batch", "night").stderr, "crashcut remove --batch night "+w.getPath("a.star"))
}

func TestBatchPassesAfterTheCorrectionOfAModule(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	w.writeFile("job.star", "load('library.star', 'NAME')\ndef run(io, rank):\n    io.mkdir(NAME)\n")
	w.writeFile("library.star", "NAME = '/a\n")
	w.requireText(w.runCommand(2, "submit", "--batch", "night", ".").stderr, "library.star:1")
	w.writeFile("library.star", "NAME = '/a'\n")
	w.runCommand(0, "submit", "--batch", "night", ".")
	w.runCommand(0, "wait", "--batch", "night")
}

func TestManifestIsBounded(t *testing.T) {
	w := newWorkspace(t)
	w.startCluster()
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		w.writeFile(name+".star", "def run(io, rank:\n")
	}
	w.requireText(w.runCommand(2, "submit", "--detach", "--batch", "night", "--seeds", "10000", ".").stderr, "at most 50000 inputs", "got 60001")
	w.runCommand(3, "wait", "--batch", "night")
}

func TestBatchDoesNotPassWithoutAMissingArgument(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	w.runCommand(2, "submit", "--batch", "night", "in/fixed.star", "later/fixed.trace", "later", "typo.star")
	w.runCommand(0, "record", "in/fixed.star", "--output-directory", "later")
	w.requireText(w.runCommand(3, "wait", "--batch", "night").stderr, `fixed.trace"`, `later"`, `typo.star"`)
	w.runCommand(0, "submit", "--batch", "night", "later")
	w.runCommand(3, "wait", "--batch", "night")
	w.requireText(w.runCommand(2, "remove", "--batch", "night", "other.star").stderr, "has no entry")
	w.runCommand(0, "remove", "--batch", "night", w.getPath("typo.star"))
	w.parseReports(w.runCommand(0, "wait", "--batch", "night", "--json").stdout, 2)
}
