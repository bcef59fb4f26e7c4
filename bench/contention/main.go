// Command contention writes a night of scripts whose many ranks race in elections, locks and counts of markers:
//
//	go run ./bench/contention -seed 7 DIRECTORY
//	crashcut check DIRECTORY
//
// It shares no code with bench/night. NAME.pass.star must pass, and NAME.fail.star must have a finding; these labels are model-labelled.
// The first scripts have each protocol in both forms, and one in five of the others has the bug.
package main

import (
	"embed"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

var (
	//go:embed protocols
	protocols embed.FS
	//go:embed prelude.star
	prelude []byte
)

type nightOptions struct {
	seed                               uint64
	scriptCount                        int
	minimumRankCount, maximumRankCount int
}

func main() {
	var options nightOptions
	flag.Uint64Var(&options.seed, "seed", 1, "the seed of the night")
	flag.IntVar(&options.scriptCount, "count", 300, "the number of scripts")
	flag.IntVar(&options.minimumRankCount, "minimum-ranks", 12, "the least number of ranks")
	flag.IntVar(&options.maximumRankCount, "maximum-ranks", 32, "the greatest number of ranks")
	flag.Parse()
	if flag.NArg() != 1 || options.minimumRankCount < 2 || options.maximumRankCount < options.minimumRankCount {
		log.Fatal("expected one DIRECTORY, and 2 <= -minimum-ranks <= -maximum-ranks")
	}
	if err := writeNight(flag.Arg(0), options); err != nil {
		log.Fatal(err)
	}
}

func writeNight(directory string, options nightOptions) error {
	protocolPaths, err := fs.Glob(protocols, "protocols/*.star")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for index := range options.scriptCount {
		random := rand.New(rand.NewPCG(options.seed, uint64(index)))
		protocolPath := protocolPaths[random.IntN(len(protocolPaths))]
		hasBug := random.IntN(5) == 0
		if index < 2*len(protocolPaths) {
			protocolPath = protocolPaths[index/2]
			hasBug = index%2 == 1
		}
		protocol, err := protocols.ReadFile(protocolPath)
		if err != nil {
			return err
		}
		rankCount := options.minimumRankCount + random.IntN(options.maximumRankCount-options.minimumRankCount+1)
		constants := fmt.Appendf(nil, "ranks = %d\nstep_count = %d\npart_size = %d\nseed = %d\nhas_bug = %s\n",
			rankCount, 1+random.IntN(4), 100+random.IntN(1<<(10+random.IntN(9))), random.Uint32(), map[bool]string{true: "True", false: "False"}[hasBug])
		name := fmt.Sprintf("%03d_%s.%s.star", index, strings.TrimSuffix(path.Base(protocolPath), ".star"), map[bool]string{true: "fail", false: "pass"}[hasBug])
		if err := os.WriteFile(filepath.Join(directory, name), slices.Concat(constants, prelude, protocol), 0o644); err != nil {
			return err
		}
	}
	return nil
}
