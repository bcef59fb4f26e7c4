// Package verified reads data that a checksum protects: a range of a file, or the records of a log.
//
// In production each call reads and compares. In the class engine it costs work linear in the data, where
// reading n unsynced sectors and then calling hash/crc32 costs 2^n runs. That is possible because the caller
// never sees invalid data. Valid data is ordinary bytes, which it may decode, copy or write anywhere. Collisions
// follow the rules of package checksum, and the report's coverage states the assumption.
package verified

import (
	"fmt"
	"strings"
	"unsafe"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// classContext is the task.Context of the engines.
type classContext interface {
	HasLazyDisks() bool
	GetSectorSize(server int) int64
	EvaluateRecord(key string, function func(task.Context) (string, error)) (string, error)
	MatchChecksum(
		key string, algorithm checksum.Algorithm, sum checksum.Sum, offset int64, listElements, listFollowing func() []task.Element,
	) (content []string, isMatch, isDecided bool)
}

// getClassContext returns nil outside the engines.
func getClassContext(context task.Context) classContext {
	engine, isEngine := context.(classContext)
	if !isEngine && !task.IsConcrete(context) {
		// The caller has wrapped its context. A query receives the original.
		_, _ = context.Evaluate("", func(inner task.Context) (string, error) {
			engine, _ = inner.(classContext)
			return "", nil
		})
	}
	return engine
}

func hasLazyDisks(context task.Context) bool {
	engine := getClassContext(context)
	return engine != nil && engine.HasLazyDisks()
}

// followingLength is how far beyond a range the class engine looks for the data of an unknown checksum.
const followingLength = 1 << 20

// ComputeSum returns the checksum of data. It equals that of hash/crc32 or crypto/sha256, so writers may use either.
func ComputeSum(algorithm checksum.Algorithm, data []byte) checksum.Sum {
	return algorithm.ComputeSum(viewString(data))
}

// viewString converts without copying. data must not change while the result is in use.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// ReadRange returns the length bytes of file at offset, if the file has them all and their checksum is sum.
func ReadRange(
	context task.Context, file *fsview.File, offset, length int64, algorithm checksum.Algorithm, sum checksum.Sum,
) (data []byte, isValid bool, err error) {
	result, err := rangeQuery{file, offset, length, algorithm, sum, true, false}.evaluateQuery(context)
	if result == "" || err != nil {
		return nil, false, err
	}
	return []byte(result[len(validPrefix):]), true, nil
}

// VerifyRange is ReadRange for a caller that does not need the data.
func VerifyRange(context task.Context, file *fsview.File, offset, length int64, algorithm checksum.Algorithm, sum checksum.Sum) (bool, error) {
	result, err := rangeQuery{file, offset, length, algorithm, sum, false, false}.evaluateQuery(context)
	return result != "" && err == nil, err
}

// validPrefix starts the result of a query for valid data. That for any other is empty.
const validPrefix = "+"

type rangeQuery struct {
	file           *fsview.File
	offset, length int64
	algorithm      checksum.Algorithm
	sum            checksum.Sum
	returnsData    bool
	// isRecord means that sum is in the header of a record that the range belongs to.
	isRecord bool
}

func (q rangeQuery) getKey() string {
	return fmt.Sprintf("verified.range/%d+%d/%v/%x/%t/%t/%s", q.offset, q.length, q.algorithm, q.sum, q.returnsData, q.isRecord, q.file.Key)
}

func (q rangeQuery) evaluateQuery(context task.Context) (string, error) {
	if q.algorithm >= checksum.AlgorithmCount {
		return "", fmt.Errorf("checksum algorithm %d is unknown", q.algorithm)
	}
	if expected := len(q.algorithm.ComputeSum()); len(q.sum) != expected {
		return "", fmt.Errorf("the checksum has %d bytes, expected %d for %v", len(q.sum), expected, q.algorithm)
	}
	if !hasLazyDisks(context) {
		return q.readRange(context) // A query would keep the data in memory.
	}
	return context.Evaluate(q.getKey(), q.readRange)
}

func (q rangeQuery) readRange(context task.Context) (string, error) {
	// A torn header can hold any offset and length.
	if min(q.offset, q.length) < 0 || max(q.offset, q.length) > fsview.MaximumOffset {
		return "", nil
	}
	content, isValid, err := q.matchContent(context)
	if !isValid || err != nil {
		return "", err
	}
	if !q.returnsData {
		return validPrefix, nil
	}
	return strings.Join(append([]string{validPrefix}, content...), ""), nil
}

func (q rangeQuery) matchContent(context task.Context) (content []string, isValid bool, err error) {
	if q.length == 0 { // As in a read call, an empty range may lie beyond the size.
		return nil, q.algorithm.ComputeSum() == q.sum, nil
	}
	end := q.offset + q.length
	if isLongEnough, err := q.file.IsSizeAtLeast(context, end); !isLongEnough || err != nil {
		return nil, false, err
	}
	if !hasLazyDisks(context) {
		data, err := readBytes(context, q.file, q.offset, q.length)
		return []string{data}, q.algorithm.ComputeSum(data) == q.sum, err
	}
	listFollowing := func() []task.Element { return q.file.ListElements(end, end+followingLength) }
	if q.isRecord {
		listFollowing = nil
	}
	content, isMatch, isDecided := getClassContext(context).MatchChecksum(q.getKey(), q.algorithm, q.sum, q.offset,
		func() []task.Element { return q.file.ListElements(q.offset, end) }, listFollowing)
	if isDecided && (!isMatch || content != nil || !q.returnsData) {
		return content, isMatch, nil
	}
	content, err = q.file.ReadPieces(context, q.offset, end)
	return content, q.algorithm.ComputeSum(content...) == q.sum, err
}

// readBytes returns a range that lies within the size of file. The caller branches on each sector.
func readBytes(context task.Context, file *fsview.File, offset, length int64) (string, error) {
	switch {
	case length == 0:
		return "", nil
	case !hasLazyDisks(context):
		return file.ReadRange(context, offset, length)
	}
	pieces, err := file.ReadPieces(context, offset, offset+length)
	return strings.Join(pieces, ""), err
}
