package strace

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// buildLogHistory returns the observed history of a log that starts with the file /d/f. Text in single quotes is escaped.
func buildLogHistory(log string) (*sdktrace.History, error) {
	log = regexp.MustCompile(`'.*?'`).ReplaceAllStringFunc(log, func(text string) string {
		return `\x` + strings.ReplaceAll(fmt.Sprintf("% x", strings.Trim(text, "'")), " ", `\x`)
	})
	r := &recording{roots: []string{"/d"}, setup: []trace.Event{{Op: trace.Create, Path: "/f"}}, workingDirectory: "/", outputTarget: "/out"}
	calls := requireValue(parseLog([]byte(log), func(int) {}))
	r.outputs = requireValue(r.applyCalls(calls)).forwarded.outputs
	schedules, err := r.buildHistory(calls, "/disk")
	if err != nil {
		return nil, err
	}
	return schedules[0], nil
}

func requireHistoryCalls(t *testing.T, log, expected string) {
	t.Helper()
	var calls []string
	for _, call := range requireValue(buildLogHistory(log)).Calls {
		calls = append(calls, fmt.Sprintf("%d:%s(%s)%v", call.Rank, call.Name, call.Data, call.Predecessors))
	}
	if actual := strings.Join(calls, " "); actual != expected {
		t.Errorf("calls %q, expected %q", actual, expected)
	}
}

func TestSyncIsConcurrentWithTheCallsOfOtherThreads(t *testing.T) {
	requireHistoryCalls(t, `1 open("'/d/f'", O_WRONLY) = 3<'/d/f'>
1 pwrite64(3<'/d/f'>, "'a'", 1, 0) = 1
1 clone(flags=CLONE_THREAD|CLONE_FILES) = 2
2 fsync(3<'/d/f'> <unfinished ...>
1 pwrite64(3<'/d/f'>, "'b'", 1, 1) = 1
1 write(1<'/out'>, "'during'", 6) = 6
2 <... fsync resumed>) = 0
1 write(1<'/out'>, "'after'", 5) = 5
`, "0:open()[] 0:write(a)[] 1:open()[1] 1:fsync()[] 0:write(b)[] 0:mark(during)[] 0:mark(after)[3]")
}

func TestSyncPrecedesTheLaterWriteOfAnotherProcess(t *testing.T) {
	requireHistoryCalls(t, `1 open("'/d/f'", O_WRONLY) = 3<'/d/f'>
1 fork() = 2
2 fsync(3<'/d/f'> <unfinished ...>
1 pwrite64(3<'/d/f'>, "'a'", 1, 0) = 1
2 <... fsync resumed>) = 0
`, "0:open()[] 0:fsync()[] 1:open()[] 1:write(a)[]")
}

const launcherLog = `1 execve("'/bin/mpiexec'", [], 0) = 0
1 fork() = 2
1 fork() = 3
2 execve("'/model'", [], 0) = 0
3 execve("'/model'", [], 0) = 0
`

func TestForwardedLinesBelongToTheirRanks(t *testing.T) {
	requireHistoryCalls(t, launcherLog+`2 write(1<pipe:[2]>, "'a'\x0a", 2) = 2
3 write(1<pipe:[3]>, "'b'\x0a", 2) = 2
1 read(4<pipe:[2]>, "", 9) = 2
1 read(5<pipe:[3]>, "", 9) = 2
1 write(1<'/out'>, "'[0] '", 4) = 4
1 write(1<'/out'>, "'a'\x0a'[1] b'\x0a'end'\x0a", 12) = 12
`, "0:mark([0] a\n)[] 1:mark([1] b\n)[] 2:mark(end\n)[1 0]")
}

func TestLateCopyOfTwoLinesKeepsTheirTimes(t *testing.T) {
	const log = `1 fork() = 2
2 write(1<pipe:[2]>, "'a'\x0a", 2) = 2
2 mkdir("'/d/x'", 0755) = 0
2 write(1<pipe:[2]>, "'b'\x0a", 2) = 2
`
	const copyLog = `1 read(4<pipe:[2]>, "", 9) = 4
1 write(1<'/out'>, "'a'\x0a'b'\x0a", 4) = 4
`
	requireHistoryCalls(t, log+copyLog, "0:mark(a\n)[] 0:mkdir()[] 0:mark(b\n)[]")
	const eventLoopLog = `1 read(0<'/dev/null'<char 1:3>>, "", 9) = 0
1 pselect6(2, [], [1<'/out'>], [], NULL, NULL) = 1 (out [1])
1 write(`
	requireHistoryCalls(t, log+strings.Replace(copyLog, "1 write(", eventLoopLog, 1), "0:mark(a\n)[] 0:mkdir()[] 0:mark(b\n)[]")
	requireHistoryCalls(t, log+"1 wait4(2, NULL, 0, NULL) = 2\n"+copyLog, "0:mkdir()[] 1:mark(a\nb\n)[0]")
}

func TestMemoryThatRanksShareIsRefusedUnlessItIsAFilePointer(t *testing.T) {
	const log = launcherLog + `2 mmap(NULL, 8, PROT_WRITE, MAP_SHARED, 4<'PATH'>, 0) = 0x1000
3 mmap(NULL, 8, PROT_WRITE, MAP_SHARED, 4<'PATH'>, 0) = 0x1000
2 mkdir("'/d/a'", 0755) = 0
3 mkdir("'/d/b'", 0755) = 0
`
	for _, filePointerPath := range []string{"/dev/shm/sem.OMPIO_f", "/tmp/ompi.1/1/f_cid-0-2.sm"} {
		requireHistoryCalls(t, strings.ReplaceAll(log, "PATH", filePointerPath), "0:mkdir()[] 1:mkdir()[]")
	}
	const windowPath = "/dev/shm/window"
	if _, err := buildLogHistory(strings.ReplaceAll(log, "PATH", windowPath)); err == nil || !strings.Contains(err.Error(), windowPath) {
		t.Errorf("error %v, expected one that names %s", err, windowPath)
	}
}

func TestSchedulesReverseExactlyTheUnorderedPairs(t *testing.T) {
	const rankCount, callCount = 6, 30
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		b := &historyBuilder{History: sdktrace.History{RankCount: rankCount}, entryChanges: make([]entryChange, callCount)}
		var ancestors [callCount]uint64
		for index := range callCount {
			call := sdktrace.HistoryCall{Name: "mark", Rank: random.IntN(rankCount), FileID: index}
			for earlier, other := range b.Calls {
				if other.Rank != call.Rank && random.IntN(callCount) == 0 {
					call.Predecessors = append(call.Predecessors, earlier)
				}
				if other.Rank == call.Rank || slices.Contains(call.Predecessors, earlier) {
					ancestors[index] |= ancestors[earlier] | 1<<earlier
				}
			}
			b.Calls = append(b.Calls, call)
		}
		alwaysEarlier := slices.Repeat([]uint64{1<<callCount - 1}, callCount)
		for _, schedule := range b.listSchedules() {
			var earlier uint64
			for _, call := range schedule.Calls {
				alwaysEarlier[call.FileID] &= earlier
				earlier |= 1 << call.FileID
			}
		}
		if !slices.Equal(alwaysEarlier, ancestors[:]) {
			t.Fatalf("seed %d: the calls that are earlier in all schedules are %x, expected %x", seed, alwaysEarlier, ancestors)
		}
	}
}

func TestErrorLinesBelongToTheirRanksIfTheLauncherMergesThem(t *testing.T) {
	requireHistoryCalls(t, "1 dup2(1<'/out'>, 2) = 2<'/out'>\n"+launcherLog+`2 write(2<pipe:[2]>, "'a'\x0a", 2) = 2
3 write(2<pipe:[3]>, "'b'\x0a", 2) = 2
1 read(4<pipe:[2]>, "", 9) = 2
1 read(5<pipe:[3]>, "", 9) = 2
1 write(2<'/out'>, "'a'\x0a'b'\x0a", 4) = 4
`, "0:mark(a\n)[] 1:mark(b\n)[]")
}

func TestParentThatWaitsForAnotherChildIsNoForwarder(t *testing.T) {
	requireHistoryCalls(t, `1 fork() = 2
1 fork() = 3
2 mkdir("'/d/x'", 0755) = 0
3 mkdir("'/d/y'", 0755) = 0
3 write(1<pipe:[3]>, "'a'\x0a", 2) = 2
1 read(4<pipe:[3]>, "", 9) = 2
1 wait4(2, NULL, 0, NULL) = 2
1 write(1<'/out'>, "'a'\x0a", 2) = 2
`, "0:mkdir()[] 1:mkdir()[] 2:mark(a\n)[1 0]")
}

func TestFilteredLinesKeepTheirTimes(t *testing.T) {
	const log = `1 fork() = 2
1 fork() = 3
1 execve("'/bin/sed'", ["'sed'", "'-n'", "'s|^|>|p'"], 0) = 0
2 write(1<pipe:[2]>, "'a'\x0a", 2) = 2
2 mkdir("'/d/x'", 0755) = 0
%d write(1<pipe:[2]>, "'b'\x0a", 2) = 2
1 read(0<pipe:[2]>, "", 9) = 4
`
	const end = "1 read(0<pipe:[2]>, \"\", 9) = 0\n"
	formatPrint := func(text string) string {
		return fmt.Sprintf(`1 write(1<'/out'>, "'%s'\x0a", %d) = %[2]d`+"\n", text, len(text)+1)
	}
	oneWriter, twoWriters := fmt.Sprintf(log, 2), fmt.Sprintf(log, 3)
	requireHistoryCalls(t, oneWriter+formatPrint("1")+formatPrint("2")+end, "0:mark(1\n)[] 0:mkdir()[] 0:mark(2\n)[]")
	requireHistoryCalls(t, oneWriter+formatPrint("a")+end, "0:mkdir()[] 1:mark(a\n)[0]")
	selected := strings.NewReplacer("sed", "grep", "-n", "-e").Replace(oneWriter)
	requireHistoryCalls(t, selected+formatPrint("a")+end, "0:mark(a\n)[] 0:mkdir()[]")
	requireHistoryCalls(t, selected+formatPrint("#1:a")+end, "0:mark(#1:a\n)[] 0:mkdir()[]")
	requireHistoryCalls(t, oneWriter+formatPrint("all")+end, "0:mkdir()[] 1:mark(all\n)[0]")
	requireHistoryCalls(t, oneWriter+end+formatPrint("a")+formatPrint("b"), "0:mark(a\n)[] 0:mkdir()[] 0:mark(b\n)[]")
	const grepLog = `1 write(1<pipe:[3]>, "'>a'\x0a'>b'\x0a", 6) = 6
3 execve("'/bin/grep'", ["'grep'", "'--'", "'a'"], 0) = 0
3 read(0<pipe:[3]>, "", 9) = 6
3 write(1<'/out'>, "'>a'\x0a", 3) = 3
3 read(0<pipe:[3]>, "", 9) = 0
`
	requireHistoryCalls(t, oneWriter+end+grepLog, "0:mark(>a\n)[] 0:mkdir()[]")
	requireHistoryCalls(t, twoWriters+formatPrint(">a")+formatPrint(">b")+end, "0:mark(>a\n)[] 0:mkdir()[] 1:mark(>b\n)[]")
	counted := strings.Replace(oneWriter, "s|^|>|p", "=", 1) + formatPrint("1") + formatPrint("2") + end
	requireHistoryCalls(t, counted, "0:mkdir()[] 1:mark(1\n)[0] 1:mark(2\n)[]")
	const sync = "1 open(\"'/d'\", O_RDONLY) = 3<'/d'>\n1 fsync(3<'/d'>) = 0\n"
	requireHistoryCalls(t, oneWriter+sync+formatPrint("a")+end, "0:mkdir()[] 1:fsync_dir()[0] 1:mark(a\n)[]")
}

func TestOnlyStatelessCommandsAreFilters(t *testing.T) {
	for command, expected := range map[string]bool{
		"grep -v x": true, "sed -u -e s/a\\/b/c/g;/x/d": true, "tr a b": true, "sed --quiet s!a!b!p": true, "tr -d \\r": true,
		"grep -B1 OK": false, "sed N;s/a/b/": false, "sed 2d": false, "cat -n": false, "tr -s , \\n": false, "python3 save.py": false,
	} {
		if actual := filterPattern.MatchString(strings.ReplaceAll(command+" ", " ", "\n")); actual != expected {
			t.Errorf("%q is a filter: %v, expected %v", command, actual, expected)
		}
	}
}

func TestFilesAreClosedInTheOrderOfTheirDescriptors(t *testing.T) {
	var log, expected string
	for number := 3; number < 20; number++ {
		log += fmt.Sprintf("1 open(\"'/d/%d'\", O_WRONLY|O_CREAT|O_CLOEXEC, 0644) = %[1]d<'/d/%[1]d'>\n", number)
		expected += fmt.Sprint("/disk/", number, " ")
	}
	for _, lastCall := range []string{"exit_group(0) = ?", "close_range(3, 99, 0) = 0", `execve("'/model'", [], 0) = 0`} {
		actual := ""
		for _, call := range requireValue(buildLogHistory(log + "1 " + lastCall + "\n")).Calls {
			if call.Name == "close" {
				actual += call.Path + " "
			}
		}
		if actual != expected {
			t.Errorf("%s closes %q, expected %q", lastCall, actual, expected)
		}
	}
}
