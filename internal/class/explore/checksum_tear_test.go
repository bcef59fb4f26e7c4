package explore_test

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/verified"
)

func TestVerifiedCRCThatResemblesTornOneNeverPasses(t *testing.T) {
	const bodyLength = 16 * 512
	body := drawBytes(rand.New(rand.NewPCG(2, 0)), bodyLength)
	mixture := slices.Clone(body)
	for _, sector := range []int{1, 3, 4, 8, 11, 12} {
		clear(mixture[sector*512:][:512])
	}
	// With suffix, the CRC of mixture starts with two zero bytes.
	suffix, mixtureCRC := make([]byte, 4), crc32.ChecksumIEEE(mixture)
	for counter := uint32(0); crc32.Update(mixtureCRC, crc32.IEEETable, suffix) > 0xffff; counter++ {
		binary.BigEndian.PutUint32(suffix, counter)
	}
	sum := verified.ComputeSum(checksum.CRC32, slices.Concat(mixture, suffix))
	graph := buildLogGraph(t, slices.Concat(make([]byte, bodyLength), suffix), []trace.Event{{Op: trace.Write, Path: "/log", Data: body}})
	program := buildRecovery(func(context task.Context) error {
		isValid, err := verified.VerifyRange(context, verified.OpenDiskFile(context, 0, "/log"), 0, bodyLength+4, checksum.CRC32, sum)
		if isValid {
			return &task.Failure{Damage: "a range with holes is accepted"}
		}
		return err
	})
	if result := exploreAndImport(t, guard.NewTable(graph), program, explore.Options{}); len(result.Leaves) == 0 {
		t.Error("all crashes pass, expected a failure or unexplored crashes")
	}
}

func TestVerifiedCRCTornAtSectorBoundaryIsDecided(t *testing.T) {
	const sumOffset, bodyLength = 510, 60 * 512
	random := rand.New(rand.NewPCG(3, 0))
	drawFile := func() []byte {
		body := drawBytes(random, bodyLength)
		return slices.Concat(make([]byte, sumOffset), []byte(verified.ComputeSum(checksum.CRC32, body)), body)
	}
	program := buildRecovery(func(context task.Context) error {
		sum := make([]byte, 4)
		if _, err := context.GetDisk(0).ReadAt("/log", sum, sumOffset); err != nil {
			return err
		}
		file := verified.OpenDiskFile(context, 0, "/log")
		return describeResults(verified.VerifyRange(context, file, sumOffset+4, bodyLength, checksum.CRC32, checksum.Sum(sum)))
	})
	for _, initial := range [][]byte{nil, drawFile()} {
		requireAgreement(t, random, buildLogGraph(t, initial, []trace.Event{{Op: trace.Write, Path: "/log", Data: drawFile()}}), program, 1000)
	}
}
