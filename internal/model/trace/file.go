package trace

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/sdk/pattern"
)

// MaxEncodedBytes limits the size of a .trace or .jsonl file.
const MaxEncodedBytes = 1 << 32

// ReadFile returns the validated first execution in a file: JSON Lines if the name ends in .jsonl, and
// otherwise the binary format. Payloads may share memory, so the caller must not modify them.
func ReadFile(path string) (*Trace, error) { return readFile(path, &payloadDecoder{needsData: true}) }

// ReadFileWithPatterns is like ReadFile, and also returns the pattern bytes that the payloads are slices of.
func ReadFileWithPatterns(path string) (*Trace, pattern.Cache, error) {
	payloads := &payloadDecoder{needsData: true}
	t, err := readFile(path, payloads)
	return t, payloads.patterns, err
}

// ReadFileWithoutData is like ReadFile, but the data of writes and calls may have the right length
// and the wrong content. That suffices to count states, and needs no memory for payloads.
func ReadFileWithoutData(path string) (*Trace, error) { return readFile(path, &payloadDecoder{}) }

func readFile(path string, payloads *payloadDecoder) (*Trace, error) {
	content, err := readContent(path)
	if err != nil {
		return nil, err
	}
	if isJSONLines(path) {
		return ParseJSONLines(path, bytes.NewReader(content))
	}
	payloads.remainingBytes = MaxPayloadBytes
	t, err := decodeContainer(content, payloads)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

// ReadHeader returns the header of a trace file. It verifies the checksum of the binary format
// without decoding the events.
func ReadHeader(path string) (Header, error) {
	if isJSONLines(path) {
		t, err := ReadFile(path)
		if err != nil {
			return Header{}, err
		}
		return getHeader(t), nil
	}
	content, err := readContent(path)
	if err != nil {
		return Header{}, err
	}
	header, err := DecodeHeader(content)
	if err != nil {
		return Header{}, fmt.Errorf("%s: %w", path, err)
	}
	return header, nil
}

func isJSONLines(path string) bool { return strings.EqualFold(filepath.Ext(path), ".jsonl") }

func readContent(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var content bytes.Buffer
	if info.Size() <= MaxEncodedBytes {
		content.Grow(int(info.Size()) + bytes.MinRead)
		if _, err := content.ReadFrom(io.LimitReader(file, MaxEncodedBytes+1)); err != nil {
			return nil, err
		}
	}
	if max(info.Size(), int64(content.Len())) > MaxEncodedBytes {
		return nil, fmt.Errorf("%s: the file exceeds the limit of %d bytes", path, int64(MaxEncodedBytes))
	}
	return content.Bytes(), nil
}

// WriteFile stores the executions of one workload in the binary format.
// A reader sees the previous file or the whole new one. It does not sync: a trace can be recorded again, and the checksum detects a torn one.
func WriteFile(path string, executions ...*Trace) error {
	content, err := EncodeExecutions(executions)
	if err == nil {
		err = durable.ReplaceFile(path, func(file *os.File) error {
			_, err := file.Write(content)
			return errors.Join(err, file.Chmod(0o644), file.Close())
		})
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
