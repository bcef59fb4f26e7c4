package job

import (
	"fmt"
	"reflect"
	"strings"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/result/report"
)

// A target controls the texts and the shape of a result, and every coordinator stores it. These limits hold for local jobs
// too, so that the reports are equal.
const (
	// MaximumTextBytes exceeds the longest error of a recording.
	MaximumTextBytes = 24 << 10
	// MaximumSummaryBytes bounds the encoded Summary of one result.
	MaximumSummaryBytes = 8 << 20
	// MaximumResultDepth leaves room for the 7 levels that a snapshot adds. Engine version 6 decodes 32 in all.
	MaximumResultDepth = 24
)

// ResultLimits bounds the shape of an encoded result.
var ResultLimits = codec.Limits{Depth: MaximumResultDepth, ElementCount: 1 << 20}

// ApplyLimits returns r with its texts truncated, or else a result whose Error names the limit that r exceeds.
func (r Result) ApplyLimits() Result {
	TruncateTexts(&r)
	if err := ResultLimits.Check(codec.MustMarshal(r)); err != nil {
		return Result{Error: fmt.Sprintf("the result of a work unit exceeds a limit: %v", err)}
	}
	if size := len(codec.MustMarshal(r.Summary)); size > MaximumSummaryBytes {
		return Result{Error: fmt.Sprintf("the report of a work unit has %d bytes, limit is %d", size, MaximumSummaryBytes)}
	}
	return r
}

// TruncateText returns text if it has at most MaximumTextBytes. Otherwise it returns as much of its start and its end, with
// a hash of the whole between them, so that different texts stay different.
func TruncateText(text string) string {
	if len(text) <= MaximumTextBytes {
		return text
	}
	const headLength, tailLength = 12 << 10, 4 << 10
	return fmt.Sprintf("%s [%d bytes omitted, hash %.8s] %s", strings.ToValidUTF8(text[:headLength], ""), len(text)-headLength-tailLength,
		digest.HashBytes([]byte(text)), strings.ToValidUTF8(text[len(text)-tailLength:], ""))
}

// TruncateTexts applies TruncateText to each string that is reachable from pointer, except for source code. It writes
// only to those that are too long.
func TruncateTexts(pointer any) { truncateValue(reflect.ValueOf(pointer)) }

func truncateValue(value reflect.Value) (isChanged bool) {
	switch value.Kind() {
	case reflect.String:
		if isChanged = value.Len() > MaximumTextBytes; isChanged {
			value.SetString(TruncateText(value.String()))
		}
	case reflect.Pointer:
		return !value.IsNil() && truncateValue(value.Elem())
	case reflect.Slice:
		for index := 0; index < value.Len() && value.Type().Elem().Kind() > reflect.Array; index++ { // The lesser kinds are numbers and hashes.
			isChanged = truncateValue(value.Index(index)) || isChanged
		}
	case reflect.Map:
		for key, element := range value.Seq2() {
			copied := reflect.New(element.Type()).Elem()
			if copied.Set(element); truncateValue(copied) {
				value.SetMapIndex(key, copied)
				isChanged = true
			}
		}
	case reflect.Struct:
		if kind := value.Type(); kind == reflect.TypeFor[report.GeneratedWorkload]() || kind == reflect.TypeFor[report.SourceEdit]() {
			return false
		}
		for index := range value.NumField() {
			isChanged = value.Field(index).CanSet() && truncateValue(value.Field(index)) || isChanged
		}
	default:
	}
	return isChanged
}
