package fsview

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"syscall"
	"unsafe"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/base/heap"
	"lakemoor.example/crashcut/internal/base/numbered"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// Blob is expected data with its hash, which stands for the data in task and query keys.
type Blob struct {
	Data, Hash string
}

// NewBlob hashes data.
func NewBlob(data string) *Blob { return &Blob{data, HashString(data)} }

// HashLength is the length of the result of HashString.
const HashLength = 32

// HashString returns a hash that identifies data in a key.
func HashString(data string) string {
	sum := xxh3.HashString128(data).Bytes()
	return hex.EncodeToString(sum[:])
}

// The results of CompareData other than a match.
const (
	MismatchAbsent    = "no such file"
	MismatchDirectory = "a directory"
	MismatchShort     = "a file that ends earlier"
	MismatchContent   = "different bytes"
)

// CompareData returns "" if the file at a path holds expected at offset, and otherwise what it found.
func (v View) CompareData(name string, offset int64, expected *Blob) (mismatch string, err error) {
	if offset < 0 {
		return "", syscall.EINVAL
	}
	node, err := v.ResolvePath(name)
	switch {
	case err != nil:
		return "", err
	case node.Kind == disk.Absent:
		return MismatchAbsent, nil
	case node.Kind == disk.Directory:
		return MismatchDirectory, nil
	case expected.Data == "":
		return "", nil
	case offset > MaximumOffset:
		return MismatchShort, nil
	}
	file, length := v.FileSystem.OpenFile(node), int64(len(expected.Data))
	if isLongEnough, err := file.IsSizeAtLeast(v.Context, offset+length); !isLongEnough || err != nil {
		return MismatchShort, err
	}
	isEqual, err := file.holdsDataBelowSize(v.Context, formatRangeKey(offset, length, expected.Hash+node.Handle), offset, expected.Data)
	if isEqual {
		return "", err
	}
	return MismatchContent, err
}

// QueryMatch returns the query of HoldsData. Its result is "true" or "false".
func (v View) QueryMatch(name string, offset int64, expected *Blob) Query {
	return v.newQuery("fsview.holds/"+expected.Hash+strconv.FormatInt(offset, 10)+"/"+name, func(inner View) (string, error) {
		mismatch, err := inner.CompareData(name, offset, expected)
		return strconv.FormatBool(mismatch == ""), err
	})
}

// HoldsData is CompareData with one result for all mismatches. getBlob returns the blob of its argument.
func (v View) HoldsData(name string, offset int64, expected string, getBlob func(string) *Blob) (bool, error) {
	end := offset + int64(len(expected))
	if expected != "" && offset >= 0 && offset <= MaximumOffset && offset/minimumSectorSize == (end-1)/minimumSectorSize {
		holds, err := v.holdsShortData(name, offset, expected)
		return holds, disk.WrapError("holds", name, err)
	}
	result, err := v.evaluateQuery(v.QueryMatch(name, offset, getBlob(expected)))
	return result == "true", disk.WrapError("holds", name, err)
}

// holdsShortData is HoldsData for a range inside one sector. All comparisons with that range share one
// query, so a check may compute the expected bytes, such as a checksum, anew in each of its runs.
func (v View) holdsShortData(name string, offset int64, expected string) (bool, error) {
	fileSystem, length := v.FileSystem, int64(len(expected))
	element := task.Element{Key: formatRangeKey(offset, length, v.Scope+"path/"+name), Read: func(context task.Context, _ int64) (string, error) {
		node, err := v.WithContext(context).ResolvePath(name)
		if err != nil || node.Kind != disk.File {
			return "", err
		}
		file := fileSystem.OpenFile(node)
		if isLongEnough, err := file.IsSizeAtLeast(context, offset+length); !isLongEnough || err != nil {
			return "", err
		}
		return context.EvaluateElement(file.getPartialSector(offset, length))
	}}
	return v.Context.AreAllEqual("", 1, func(int) (task.Element, string) { return element, expected })
}

// NewFailure returns a failure whose message is "FILE: expected EXPECTED, found RECOVERED".
func NewFailure(damage, file, expected, recovered string) *task.Failure {
	message := file + ": expected " + expected + ", found " + recovered
	return &task.Failure{Damage: damage, File: file, Message: message, Expected: expected, Recovered: recovered}
}

// NewMismatchFailure returns the failure for a result of CompareData. On concrete disks, Recovered says
// where the file differs; elsewhere that would split one class into one per sector.
func (v View) NewMismatchFailure(damage, name string, offset int64, expected *Blob, description, mismatch string) *task.Failure {
	failure := NewFailure(damage, name, description, mismatch)
	if !task.IsConcrete(v.Context) {
		return failure
	}
	isShort := false
	_ = v.InspectFile(name, offset, int64(len(expected.Data)), func(recovered string) { // After an error, mismatch remains.
		isShort = len(recovered) < len(expected.Data)
		if !isShort && recovered != expected.Data {
			failure.Recovered = describeDifference(recovered, expected.Data, offset)
		}
	})
	if isShort {
		if size, err := v.GetSize(name); err == nil {
			failure.Recovered = fmt.Sprintf("a file that ends at offset %d", size)
		}
	}
	return failure
}

// describeDifference describes the bytes of recovered from the first to the last that differs. Both texts have one length, and lie at offset.
func describeDifference(recovered, expected string, offset int64) string {
	start, end := countCommonPrefix(recovered, expected), len(recovered)
	for end-start > comparedBlockLength && recovered[end-comparedBlockLength:end] == expected[end-comparedBlockLength:end] {
		end -= comparedBlockLength
	}
	for recovered[end-1] == expected[end-1] {
		end--
	}
	zeros := heap.GetZeros(end - start)
	zeroCount := countCommonPrefix(recovered[start:end], unsafe.String(&zeros[0], len(zeros)))
	if zeroCount >= min(describedByteCount, end-start) {
		return fmt.Sprintf("%d zero bytes at offset %d", zeroCount, offset+int64(start))
	}
	return fmt.Sprintf("%s at offset %d", DescribeData(recovered[start:end]), offset+int64(start))
}

// comparedBlockLength is the number of bytes that a search for a difference skips at a time.
const comparedBlockLength = 256

// countCommonPrefix requires texts of one length.
func countCommonPrefix(first, second string) (length int) {
	for len(first)-length > comparedBlockLength && first[length:][:comparedBlockLength] == second[length:][:comparedBlockLength] {
		length += comparedBlockLength
	}
	for length < len(first) && first[length] == second[length] {
		length++
	}
	return length
}

// describedByteCount is the number of bytes that a message quotes.
const describedByteCount = 8

// DescribeData returns the length and the first bytes of data.
func DescribeData(data string) string {
	if len(data) <= describedByteCount {
		return fmt.Sprintf("%d bytes (% x)", len(data), data)
	}
	return fmt.Sprintf("%d bytes (% x ...)", len(data), data[:describedByteCount])
}

// GetNameShape returns equal results for names that differ only in numbers, such as ranks and steps.
func GetNameShape(name string) string { return numbered.GetShape(name) }
