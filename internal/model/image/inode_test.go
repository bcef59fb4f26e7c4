package image

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lakemoor.example/crashcut/sdk/pattern"
)

func TestShareDataAgreesWithWriteData(t *testing.T) {
	const sectorSize = 16
	source := slices.Concat(pattern.Generate("a", 50), make([]byte, 40), pattern.Generate("b", 50))
	original, random := bytes.Clone(source), rand.New(rand.NewPCG(1, 2))
	var shared, copied inode
	for index := range 1000 {
		data, offset := source[random.IntN(70):70+random.IntN(70)], random.Int64N(200)
		shared.shareData(data, offset, sectorSize)
		copied.writeData(data, offset, sectorSize)
		if !reflect.DeepEqual(shared, copied) || !bytes.Equal(source, original) {
			t.Fatalf("write %d of %d bytes at offset %d: the inodes differ, or the data has changed", index, len(data), offset)
		}
	}
}
