package codec

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"
)

type plainEntry struct {
	Identifier uint64
	Kind       uint8
	Count      int16 `json:"n"`
}

type plainFields struct {
	Offset   int64
	IsSet    bool
	Name     string
	Data     []byte
	Units    [][]byte
	Entries  []plainEntry
	Optional *plainEntry
	Counts   *[3]uint64
	Pair     [2]int
}

type plainMessage struct {
	_      struct{} `cbor:",toarray"`
	Fields plainFields
	Entry  plainEntry
	_      int
}

func TestMessageCoderAgreesWithTheLibrary(t *testing.T) {
	if getLayout(reflect.ValueOf(&plainMessage{})) == nil {
		t.Fatal("a plain struct has no layout")
	}
	rapid.Check(t, func(t *rapid.T) {
		message := &plainMessage{Fields: rapid.Make[plainFields]().Draw(t, "fields"), Entry: rapid.Make[plainEntry]().Draw(t, "entry")}
		data, expected := requireValue(MarshalMessage(message)), MustMarshal(message)
		if !bytes.Equal(data, expected) {
			t.Fatalf("the encoding is %x, expected %x", data, expected)
		}
		for range 20 {
			var actual, expected plainMessage
			actualErr, expectedErr := UnmarshalMessage(data, &actual), Unmarshal(data, &expected)
			if (actualErr == nil) != (expectedErr == nil) || actualErr == nil && !reflect.DeepEqual(actual, expected) {
				t.Fatalf("%x gives %+v and %v, expected %+v and %v", data, actual, actualErr, expected, expectedErr)
			}
			data = MustMarshal(message)
			data[rapid.IntRange(0, len(data)-1).Draw(t, "index")] = rapid.Byte().Draw(t, "byte")
		}
	})
}

func TestTypesWithOptionsHaveNoLayout(t *testing.T) {
	for _, pointer := range []any{
		&struct{ Time time.Time }{}, &struct{ plainEntry }{}, &struct{ Values map[int]int }{},
		&struct {
			Name string `json:"name,omitempty"`
		}{},
	} {
		if getLayout(reflect.ValueOf(pointer)) != nil {
			t.Errorf("%T has a layout", pointer)
		}
	}
}

func TestLibraryCodesWhatLiesBelowTheDepthOfALayout(t *testing.T) {
	type recursive struct{ Children []recursive }
	for value, depth := new(recursive), 0; depth < 12; depth++ {
		data, decoded := requireValue(MarshalMessage(value)), new(recursive)
		if err := UnmarshalMessage(data, decoded); err != nil || !bytes.Equal(data, MustMarshal(value)) || !reflect.DeepEqual(decoded, value) {
			t.Fatalf("depth %d: the encoding %x gives %+v and %v, expected the library's results", depth, data, decoded, err)
		}
		value = &recursive{[]recursive{*value}}
	}
}

func TestPiecesAndAliasesGiveTheSameMessage(t *testing.T) {
	long := bytes.Repeat([]byte("unit"), minimumPieceLength)
	for _, fields := range []plainFields{{Name: "short"}, {Data: long}, {Units: [][]byte{long, long[:5], long[1:]}, Offset: 70000}} {
		message := &plainMessage{Fields: fields}
		prefix, pieces, err := MarshalPieces(message)
		data := append(prefix, bytes.Join(pieces, nil)...) //nolint:gocritic // prefix is not used again.
		if err != nil || !bytes.Equal(data, MustMarshal(message)) || (len(pieces) == 0) != (fields.Name == "short") {
			t.Fatalf("%d pieces have %d bytes and the error %v, expected the library's encoding", len(pieces), len(data), err)
		}
		decoded := new(plainMessage)
		if err := UnmarshalInPlace(data, decoded); err != nil || !reflect.DeepEqual(decoded, message) {
			t.Fatalf("UnmarshalInPlace returns another message, and the error %v", err)
		}
		decoded = new(plainMessage)
		if err := UnmarshalPieces(prefix, pieces, decoded); err != nil || !reflect.DeepEqual(decoded, message) {
			t.Fatalf("UnmarshalPieces returns another message, and the error %v", err)
		}
		if len(fields.Units) > 0 && &decoded.Fields.Units[0][0] != &long[0] {
			t.Fatal("UnmarshalPieces has copied a piece")
		}
	}
}
