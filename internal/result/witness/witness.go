// Package witness reads and writes witness files, which hold all that is needed to reproduce one
// failure except the target.
//
// A file is a version line, one line of JSON, the trace file, and the BLAKE3 digest of all three.
package witness

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/zeebo/blake3"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

const (
	// Extension ends the name of a witness file.
	Extension = ".witness"

	magic   = "crashcut-witness "
	version = 1
	// maximumFileNameLength is NAME_MAX, in bytes.
	maximumFileNameLength = 255
	// maximumHeaderSize bounds the first two lines, which grow with the files and lost operations.
	maximumHeaderSize = 64 << 20
	checksumSize      = int64(len(digest.Hash{}))
)

// Witness describes one failed crash state.
type Witness struct {
	// Name is that of the job.
	Name string `json:"name"`
	// Spec names the embedded trace, the target and the contract.
	Spec job.Spec `json:"spec"`
	// Finding holds the orderings, and in Crash the cut and the image recipe.
	Finding report.Finding `json:"finding"`
}

// GetFileName returns NAME.FINDING_ID.witness. Path separators in either part are replaced. If the result
// would exceed maximumFileNameLength, the end of NAME is replaced by a hash of all of it.
func GetFileName(jobName, findingID string) string {
	suffix := "." + findingID + Extension
	if len(jobName)+len(suffix) > maximumFileNameLength {
		hash := blake3.Sum256([]byte(jobName))
		suffix = fmt.Sprintf("-%x%s", hash[:4], suffix)
		jobName = strings.ToValidUTF8(jobName[:max(0, maximumFileNameLength-len(suffix))], "")
	}
	return strings.ReplaceAll(jobName+suffix, "/", "_")
}

// Encode writes the witness and the trace file that its Spec names.
func Encode(output io.Writer, witness Witness, traceFile io.Reader) error {
	if witness.Finding.Crash == nil {
		return fmt.Errorf("finding %s has no crash state", witness.Finding.ID)
	}
	header, err := json.Marshal(witness)
	if err != nil {
		return err
	}
	checksum, traceHasher := blake3.New(), blake3.New()
	body := io.MultiWriter(output, checksum)
	if _, err := fmt.Fprintf(body, "%s%d\n%s\n", magic, version, header); err != nil {
		return err
	}
	if _, err := io.Copy(io.MultiWriter(body, traceHasher), traceFile); err != nil {
		return err
	}
	if actual := digest.Hash(traceHasher.Sum(nil)); actual != witness.Spec.Trace {
		return fmt.Errorf("the trace has hash %s, but the job explored %s", actual, witness.Spec.Trace)
	}
	_, err = output.Write(checksum.Sum(nil))
	return err
}

// Decode verifies a witness file of size bytes, and copies the trace file in it to traceFile.
func Decode(input io.ReaderAt, size int64, traceFile io.Writer) (Witness, error) {
	lines := bufio.NewReader(io.NewSectionReader(input, 0, min(size, maximumHeaderSize)))
	versionLineSize, err := readVersionLine(lines)
	if err != nil {
		return Witness{}, err
	}
	bodySize := size - checksumSize
	if err := verifyChecksum(input, bodySize); err != nil {
		return Witness{}, err
	}
	header, err := lines.ReadBytes('\n')
	traceOffset := int64(versionLineSize + len(header))
	if err != nil || traceOffset > bodySize {
		return Witness{}, fmt.Errorf("the header does not end within %d bytes", min(bodySize, maximumHeaderSize))
	}
	var witness Witness
	if err := json.Unmarshal(header, &witness); err != nil {
		return Witness{}, fmt.Errorf("invalid header: %w", err)
	}
	if witness.Finding.Crash == nil {
		return Witness{}, errors.New("invalid header: finding.crash is missing")
	}
	traceHasher := blake3.New()
	if _, err := io.Copy(io.MultiWriter(traceFile, traceHasher), io.NewSectionReader(input, traceOffset, bodySize-traceOffset)); err != nil {
		return Witness{}, err
	}
	if actual := digest.Hash(traceHasher.Sum(nil)); actual != witness.Spec.Trace {
		return Witness{}, fmt.Errorf("the embedded trace has hash %s, but the header names %s", actual, witness.Spec.Trace)
	}
	return witness, nil
}

func readVersionLine(lines *bufio.Reader) (size int, err error) {
	line, err := lines.ReadSlice('\n')
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
		return 0, err
	}
	versionText, hasMagic := strings.CutPrefix(string(line), magic)
	if err != nil || !hasMagic {
		return 0, errors.New("not a witness file")
	}
	if versionText != strconv.Itoa(version)+"\n" {
		return 0, fmt.Errorf("witness format version %.20q is not supported; this build reads version %d", strings.TrimSuffix(versionText, "\n"), version)
	}
	return len(line), nil
}

func verifyChecksum(input io.ReaderAt, bodySize int64) error {
	if bodySize < 0 {
		return errors.New("the file is truncated")
	}
	checksum := blake3.New()
	if _, err := io.Copy(checksum, io.NewSectionReader(input, 0, bodySize)); err != nil {
		return err
	}
	stored := make([]byte, checksumSize)
	if _, err := io.ReadFull(io.NewSectionReader(input, bodySize, checksumSize), stored); err != nil {
		return err
	}
	if !bytes.Equal(stored, checksum.Sum(nil)) {
		return errors.New("checksum mismatch: the file is truncated or corrupt")
	}
	return nil
}

// WriteFile writes a witness file that embeds the trace file at tracePath. It replaces path
// atomically, so that an interrupted command leaves no partial witness.
func WriteFile(path string, witness Witness, tracePath string) error {
	traceFile, err := os.Open(tracePath)
	if err != nil {
		return err
	}
	defer traceFile.Close()
	err = durable.ReplaceFile(path, func(output *os.File) error {
		return errors.Join(Encode(output, witness, traceFile), output.Chmod(0o644), output.Close())
	})
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// ReadFile verifies the witness file at path and extracts its trace file to tracePath.
func ReadFile(path, tracePath string) (Witness, error) {
	input, err := os.Open(path)
	if err != nil {
		return Witness{}, err
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return Witness{}, err
	}
	traceFile, err := os.Create(tracePath)
	if err != nil {
		return Witness{}, err
	}
	witness, err := Decode(input, info.Size(), traceFile)
	if err := errors.Join(err, traceFile.Close()); err != nil {
		return Witness{}, fmt.Errorf("%s: %w", path, err)
	}
	return witness, nil
}
