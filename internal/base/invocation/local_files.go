package invocation

import (
	"encoding/json"
	"fmt"
	"os"

	"lakemoor.example/crashcut/internal/base/digest"
)

// LocalFilesFile is the key in trace.Workload.Files of the result of DescribeLocalFiles.
const LocalFilesFile = ".crashcut-local-files"

// localFile is a path that a program may read. Hash is zero unless it is a regular file.
type localFile struct {
	Path string
	Hash digest.Hash
}

func describeLocalFile(path string) (described localFile, err error) {
	info, err := os.Stat(path)
	if described.Path = path; err == nil && info.Mode().IsRegular() {
		described.Hash, err = digest.HashFile(path)
	}
	return described, err
}

// DescribeLocalFiles returns the argument of VerifyLocalFiles for absolutePaths.
func DescribeLocalFiles(absolutePaths []string) (_ []byte, err error) {
	files := make([]localFile, len(absolutePaths))
	for index, path := range absolutePaths {
		if files[index], err = describeLocalFile(path); err != nil {
			return nil, err
		}
	}
	return json.Marshal(files)
}

// VerifyLocalFiles returns an error if a path of description, which may be empty, is missing or has changed.
func VerifyLocalFiles(description []byte) error {
	var files []localFile
	if err := json.Unmarshal(description, &files); len(description) > 0 && err != nil {
		return err
	}
	for _, expected := range files {
		if actual, err := describeLocalFile(expected.Path); err != nil || actual != expected {
			return fmt.Errorf("%q is hidden or has changed since the recording; pass it as --sandbox-read to check, replay or the workers, "+
				"or record again", expected.Path)
		}
	}
	return nil
}
