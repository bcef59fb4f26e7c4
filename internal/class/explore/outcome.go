package explore

import (
	"encoding/binary"
	"math"

	"lakemoor.example/crashcut/sdk/task"
)

// Rejection is a set of cuts for which an image does not pass: those that contain all Executed
// events and no NotExecuted event. Exactly one of Failure and Limit is set.
type Rejection struct {
	Executed, NotExecuted []int32
	Failure               *task.Failure
	Limit                 *task.LimitError
}

// Outcome is a function of an image alone. The image passes for every cut that no element covers.
type Outcome []Rejection

// OutcomeFormat is part of every key of the shared table. It changes with the encoding of
// EncodeOutcome, and so does the version of the target protocol.
const OutcomeFormat = "crashcut-outcome 2"

// The number of text fields distinguishes an encoded limit from an encoded failure. Of a Site, only
// the function is encoded, as one more field, which is repeated if the site is tentative.
const limitFieldCount, failureFieldCount, siteFieldCount, tentativeSiteFieldCount = 2, 6, 7, 8

// sampledFieldCountOffset is added to the number of fields of a failure with IsSampled.
const sampledFieldCountOffset = tentativeSiteFieldCount + 1

// EncodeOutcome returns the form of outcome in a target's reply and in the shared table, which is
// never empty: the number of rejections, and then each with its length in bytes.
func EncodeOutcome(outcome Outcome) []byte {
	data := binary.AppendUvarint(make([]byte, 0, 1+80*len(outcome)), uint64(len(outcome)))
	buffer := make([]byte, 0, 256)
	for _, rejection := range outcome {
		buffer = AppendError(AppendEvents(buffer[:0], rejection), rejection)
		data = append(binary.AppendUvarint(data, uint64(len(buffer))), buffer...)
	}
	return data
}

// OutcomeAddress identifies the memory of an outcome. Equal addresses of immutable outcomes mean equal content.
type OutcomeAddress struct {
	first  *Rejection
	length int
}

// GetAddress returns the address of o, which keeps its memory alive.
func (o Outcome) GetAddress() OutcomeAddress {
	if len(o) == 0 {
		return OutcomeAddress{}
	}
	return OutcomeAddress{&o[0], len(o)}
}

// AppendEvents appends the encoding of the cuts of rejection.
func AppendEvents(data []byte, rejection Rejection) []byte {
	for _, events := range [...][]int32{rejection.Executed, rejection.NotExecuted} {
		data = binary.AppendUvarint(data, uint64(len(events)))
		for _, event := range events {
			data = binary.AppendUvarint(data, uint64(event))
		}
	}
	return data
}

// AppendError appends the encoding of the failure or limit of rejection.
func AppendError(data []byte, rejection Rejection) []byte {
	var storage [tentativeSiteFieldCount]*string
	fields := appendTextFields(storage[:0], rejection)
	if f := rejection.Failure; f != nil && f.Site.Function == "" {
		fields = fields[:failureFieldCount]
	} else if f != nil && !f.IsSiteTentative {
		fields = fields[:siteFieldCount]
	}
	encodedCount := len(fields)
	if rejection.Failure != nil && rejection.Failure.IsSampled {
		encodedCount += sampledFieldCountOffset
	}
	data = binary.AppendUvarint(data, uint64(encodedCount))
	for _, field := range fields {
		data = append(binary.AppendUvarint(data, uint64(len(*field))), *field...)
	}
	return data
}

func appendTextFields(fields []*string, rejection Rejection) []*string {
	if f := rejection.Failure; f != nil {
		return append(
			fields,
			(*string)(&f.Layer),
			&f.Damage,
			&f.File,
			&f.Message,
			&f.Expected,
			&f.Recovered,
			&f.Site.Function,
			&f.Site.Function,
		)
	}
	return append(fields, &rejection.Limit.Reason, &rejection.Limit.Source)
}

// OutcomeDecoder decodes the results of EncodeOutcome. Equal outcomes and equal rejections share their
// memory, so callers must not modify them. Its zero value is ready for use by one goroutine at a time.
type OutcomeDecoder struct {
	// outcomes and rejections are keyed by the encoding.
	outcomes   map[string]Outcome
	rejections map[string]Rejection
}

// DecodeOutcome returns false unless data is the encoding of an outcome.
func (d *OutcomeDecoder) DecodeOutcome(data []byte) (Outcome, bool) {
	if known, exists := d.outcomes[string(data)]; exists {
		return known, true
	}
	if d.outcomes == nil {
		d.outcomes, d.rejections = map[string]Outcome{}, map[string]Rejection{}
	}
	r := fieldReader{data: data}
	outcome := make(Outcome, r.readNumber(len(data)))
	for index := range outcome {
		encoded := r.readBytes()
		rejection, isValid := d.rejections[string(encoded)]
		if !isValid {
			if rejection, isValid = decodeRejection(encoded); !isValid {
				return nil, false
			}
			d.rejections[string(encoded)] = rejection
		}
		outcome[index] = rejection
	}
	if !r.isComplete() {
		return nil, false
	}
	d.outcomes[string(data)] = outcome
	return outcome, true
}

func decodeRejection(data []byte) (rejection Rejection, isValid bool) {
	r := fieldReader{data: data}
	rejection.Executed, rejection.NotExecuted = r.readEvents(), r.readEvents()
	encodedCount := r.readNumber(2 * sampledFieldCountOffset)
	fieldCount := encodedCount % sampledFieldCountOffset
	if fieldCount == limitFieldCount {
		rejection.Limit = new(task.LimitError)
	} else {
		rejection.Failure = &task.Failure{IsSiteTentative: fieldCount == tentativeSiteFieldCount, IsSampled: encodedCount > fieldCount}
		fieldCount = max(fieldCount, failureFieldCount)
	}
	for _, field := range appendTextFields(nil, rejection)[:fieldCount] {
		*field = string(r.readBytes())
	}
	return rejection, r.isComplete()
}

// fieldReader consumes data. A read of an invalid field sets isInvalid and returns the zero value.
type fieldReader struct {
	data      []byte
	isInvalid bool
}

func (r *fieldReader) isComplete() bool { return !r.isInvalid && len(r.data) == 0 }

// readNumber returns the next number, which must be below limit.
func (r *fieldReader) readNumber(limit int) int {
	value, length := binary.Uvarint(r.data)
	if length <= 0 || value >= uint64(limit) {
		r.isInvalid = true
		return 0
	}
	r.data = r.data[length:]
	return int(value)
}

func (r *fieldReader) readBytes() (field []byte) {
	length := r.readNumber(len(r.data))
	if length > len(r.data) {
		r.isInvalid = true
		return nil
	}
	field, r.data = r.data[:length], r.data[length:]
	return field
}

func (r *fieldReader) readEvents() []int32 {
	events := make([]int32, r.readNumber(len(r.data)))
	for index := range events {
		events[index] = int32(r.readNumber(math.MaxInt32))
	}
	return events
}
