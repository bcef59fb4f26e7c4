package software

import (
	"archive/tar"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/test/testutil"
)

// createTree returns a directory with executable files.
func createTree(t *testing.T, contents map[string]string) string {
	directory := t.TempDir()
	for name, content := range contents {
		path := filepath.Join(directory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(content), 0o755)); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func TestPinsAcceptOnlyEqualSoftware(t *testing.T) {
	type tree = map[string]string
	const checker, package1, package2 = "#!/usr/bin/env python3\nrun('reader')", "lib/python3.12/site-packages/a-1.dist-info/RECORD", "conda-meta/a-2.json"
	for name, test := range map[string]struct {
		submitter, worker tree
		isEqual           bool
	}{
		"equal program":    {tree{"bin/reader": "1"}, tree{"bin/reader": "1"}, true},
		"other program":    {tree{"bin/reader": "1"}, tree{"bin/reader": "2"}, false},
		"unnamed program":  {tree{"bin/other": "1"}, tree{"bin/other": "2"}, true},
		"absent program":   {tree{"bin/reader": "1"}, tree{}, true},
		"other module":     {tree{"bin/python3": "1", package1: ""}, tree{"bin/python3": "1"}, false},
		"other prefix":     {tree{"bin/reader": "/here", package2: ""}, tree{"bin/reader": "/there", package2: ""}, true},
		"other library":    {tree{"bin/reader": "1", package2: ""}, tree{"bin/reader": "1", "conda-meta/a-3.json": ""}, false},
		"module from pip":  {tree{"bin/python3": "1", package2: ""}, tree{"bin/python3": "1", package2: "", package1: ""}, false},
		"system installed": {tree{"bin/python3": "1", package2: ""}, tree{"bin/python3": "1"}, false},
	} {
		var description Description
		if err := description.AddPins([]byte(checker), createTree(t, test.submitter)+"/bin"); err != nil {
			t.Fatal(err)
		}
		err := description.VerifyPins(createTree(t, test.worker)+"/bin", func(string) bool { return false })
		if test.isEqual && err != nil || !test.isEqual && !errors.Is(err, job.ErrMissingProgram) {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

func TestArchiveIsExtractedOncePerContent(t *testing.T) {
	parent, archivePath, fetchCount := t.TempDir(), filepath.Join(t.TempDir(), "archive"), 0
	for _, content := range []string{"1", "1", "2"} {
		directory := createTree(t, map[string]string{"bin/reader": content})
		if err := errors.Join(os.Symlink("bin/reader", directory+"/link"), WriteArchive(archivePath, directory)); err != nil {
			t.Fatal(err)
		}
		installed := testutil.RequireValue(Install(parent, testutil.RequireValue(digest.HashFile(archivePath))(t), func() (string, error) {
			fetchCount++
			return archivePath, nil
		}))(t)
		if actual := testutil.RequireValue(os.ReadFile(installed + "/link"))(t); string(actual) != content || findProgram("reader", installed+"/bin") == "" {
			t.Errorf("the installed program has %q, expected an executable with %q", actual, content)
		}
	}
	if fetchCount != 2 {
		t.Errorf("%d archives were fetched, expected 2", fetchCount)
	}
}

func TestArchiveCannotWriteOutsideItsDirectory(t *testing.T) {
	outside, archivePath := t.TempDir(), filepath.Join(t.TempDir(), "archive")
	file := testutil.RequireValue(os.Create(archivePath))(t)
	writer := tar.NewWriter(file)
	err := errors.Join(writer.WriteHeader(&tar.Header{Name: "link", Typeflag: tar.TypeSymlink, Linkname: outside}),
		writer.WriteHeader(&tar.Header{Name: "link/file", Typeflag: tar.TypeReg}), writer.Close(), file.Close())
	if err != nil {
		t.Fatal(err)
	}
	_, err = Install(t.TempDir(), digest.Hash{}, func() (string, error) { return archivePath, nil })
	if entries := testutil.RequireValue(os.ReadDir(outside))(t); err == nil || len(entries) > 0 {
		t.Errorf("the error is %v, and the other directory has %v", err, entries)
	}
}
