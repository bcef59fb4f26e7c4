package trace

import (
	"bytes"
	"errors"

	"lakemoor.example/crashcut/internal/base/digest"
)

// HashWithoutName returns the file name of the script of the binary trace at path, and a hash of all its other content.
// It trusts the checksum of a mapped section, which ReadHeader verifies.
func HashWithoutName(path string) (name string, hash digest.Hash, err error) {
	first, err := ReadFileWithoutData(path)
	if err != nil {
		return "", hash, err
	}
	if name = first.Workload.Main; name == "" {
		return "", hash, errors.New("the trace has no script")
	}
	var encodedName writer
	encodedName.codeString(&name)
	hash, err = readContainer(path, func(c *container) (digest.Hash, error) {
		for index := range c.executions {
			records, err := c.executions[index].records.decompressFrame(MaxRecordBytes)
			if err != nil {
				return digest.Hash{}, err
			}
			// Each further occurrence of a string is the number of its first.
			before, after, _ := bytes.Cut(records, encodedName.data)
			beforeHash, afterHash := digest.HashBytes(before), digest.HashBytes(after)
			c.executions[index].records = section{frame: append(beforeHash[:], afterHash[:]...)}
		}
		var content writer
		codeHeader(&content, &c.header)
		codeSections(&content, c)
		return digest.HashBytes(content.data), nil
	})
	return name, hash, err
}
