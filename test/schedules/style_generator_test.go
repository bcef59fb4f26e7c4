package schedules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// This file generates racing scripts that write the same logic in many styles. A wait prints "wait" before its first
// call, and each loop prints "limit" if its limit ends it.

type styledScript struct {
	source       string
	rankCount    int
	directory    string
	initialNames uint8
}

// pollStyles are the bodies of functions that wait for TEST up to LIMIT times. They end with GIVE_UP, or return True.
var pollStyles = []string{
	"for _ in range(LIMIT):\n  if TEST:\n    return True\nGIVE_UP",
	"for attempt in range(LIMIT):\n  if TEST:\n    return True\n  print(\"attempt %d\" % (attempt + 1))\nGIVE_UP",
	"for attempt in range(LIMIT):\n  if TEST:\n    return True\n  if attempt % 2 == 0:\n    print(\"attempt %d of %d\" % (attempt, rank))\nGIVE_UP",
	"for attempt in range(LIMIT):\n  if TEST:\n    return True\n  elif attempt == LIMIT - 1:\n    GIVE_UP",
	"for delay in [1, 2, 4][:LIMIT]:\n  if not (TEST):\n    continue\n  return True\nGIVE_UP",
	"is_found = False\nfor _ in range(LIMIT):\n  if TEST:\n    is_found = True\n    break\nif not is_found:\n  GIVE_UP\nreturn True",
	"is_found = False\nfor _ in range(LIMIT):\n  if not is_found:\n    is_found = TEST\nif not is_found:\n  GIVE_UP\nreturn True",
	"count = 0\nwhile not (TEST):\n  count += 1\n  if count >= LIMIT:\n    GIVE_UP\nreturn True",
	"count = 0\nwhile True:\n  if TEST:\n    return True\n  else:\n    count += 1\n    if count == LIMIT:\n      GIVE_UP",
	"left = LIMIT\nwhile left > 0 and not (TEST):\n  left -= 1\nif left == 0:\n  GIVE_UP\nreturn True",
	"left = LIMIT\nwhile left:\n  if TEST:\n    return True\n  left = left - 1\nGIVE_UP",
	"waited, interval = 0, 5\nwhile waited < 5 * LIMIT:\n  if TEST:\n    return True\n  waited += interval\nGIVE_UP",
	"waited = 0.0\nwhile waited < 0.5 * LIMIT and not (TEST):\n  waited += 0.5\nif waited >= 0.5 * LIMIT:\n  GIVE_UP\nreturn True",
	"waited, delay = 0, 1\nwhile not (TEST):\n  waited += delay\n  delay *= 2\n  if waited >= LIMIT:\n    GIVE_UP\nreturn True",
	"for _ in range(2):\n  for _ in range(LIMIT - 1):\n    if TEST:\n      return True\n  print(\"limit\")\nGIVE_UP",
	"state = {\"left\": LIMIT}\nwhile state[\"left\"] > 0:\n  state[\"left\"] -= 1\n  if TEST:\n    return True\nGIVE_UP",
	"for index, delay in enumerate([1, 2, 4][:LIMIT]):\n  if TEST:\n    return True\nGIVE_UP",
	"count, is_found = 0, False\nwhile not is_found and count < LIMIT:\n  is_found = TEST\n  count += 1\nif not is_found:\n  GIVE_UP\nreturn True",
	"def retry(left):\n  if TEST:\n    return True\n  if left == 1:\n    GIVE_UP\n  return retry(left - 1)\nreturn retry(LIMIT)",
	"def retry(count):\n  return count < LIMIT and (TEST or retry(count + 1))\nif not retry(0):\n  GIVE_UP\nreturn True",
}

// requiredWaitStyles are those of pollStyles that have a form of a required wait, if GIVE_UP calls fail.
var requiredWaitStyles = []string{
	pollStyles[0], pollStyles[1], pollStyles[2], pollStyles[4], pollStyles[5], pollStyles[7], pollStyles[8],
	pollStyles[10], pollStyles[11], pollStyles[13],
}

// counterStyles are the bodies of functions that return how often TEST holds in LIMIT evaluations, or whether it ever does.
var counterStyles = []string{
	"count = 0\nfor _ in range(LIMIT):\n  if TEST:\n    count += 1\nreturn count",
	"count = 0\nfor _ in range(LIMIT):\n  if io.exists(\"/stop\"):\n    break\n  if TEST:\n    count += 1\nprint(\"limit\")\nreturn count",
	"count, index = 0, 0\nwhile index < LIMIT and not io.exists(\"/stop\"):\n  index += 1\n  count += 1 if TEST else 0\nprint(\"limit\")\nreturn count",
	"is_seen = False\nfor _ in range(LIMIT):\n  if TEST:\n    is_seen = True\nreturn 2 * int(is_seen)",
	"hits = []\nalias, left = hits, LIMIT\nwhile left > 0:\n  left -= 1\n  if TEST:\n    alias += [1]\nreturn len(hits)",
	"return len([1 for _ in range(LIMIT) if TEST])",
	"def visit(left, count):\n  return visit(left - 1, count + int(bool(TEST))) if left else count\nreturn visit(LIMIT, 0)",
	"def evaluate():\n  return int(bool(TEST))\ndef wrap():\n  return evaluate()\nreturn evaluate() + wrap()",
}

type styleGenerator struct {
	styledScript
	random    *rand.Rand
	functions strings.Builder
	// names are those of modelNames that the script uses.
	names                 []string
	usesData, usesCounts  bool
	count                 int
	hasFailingWait        bool
	hasPolled, hasBarrier bool
}

func (g *styleGenerator) selectPath() (path string, isDirectory bool) {
	name := selectValue(g.random, g.names...)
	return fmt.Sprintf("%q", strings.TrimSuffix(g.directory, "/")+"/"+name), name[1] == 'd'
}

// generateTest returns a condition that changes nothing.
func (g *styleGenerator) generateTest(depth int) string {
	first, _ := g.selectPath()
	second, _ := g.selectPath()
	listing, name := fmt.Sprintf("io.list_dir(%q)", g.directory), selectValue(g.random, g.names...)
	comparison := fmt.Sprint(selectValue(g.random, "==", ">", "<", "!="), " ", g.random.IntN(4))
	switch choice := g.random.IntN(10); {
	case depth == 0 && choice < 3:
		return fmt.Sprintf("(%s %s %s)", g.generateTest(1), selectValue(g.random, "and", "or", "and not"), g.generateTest(1))
	case g.usesData && choice < 8:
		return selectValue(g.random,
			fmt.Sprintf("io.read(file, %d, 1) %s b\"o\"", stripeSize*g.random.IntN(stripeCount), selectValue(g.random, "==", "!=", "!=")),
			fmt.Sprintf("io.read(file, %d, 2) == b%q", stripeSize*(1+g.random.IntN(2))-1, selectValue(g.random, "ox", "xo", "xx", "xy")))
	case g.usesCounts && choice < 8:
		return selectValue(g.random, "len("+listing+") "+comparison, "len("+listing+") "+comparison,
			"len([name for name in "+listing+" if name.startswith(prefix)]) "+comparison, fmt.Sprintf("%q in %s", name, listing))
	}
	return selectValue(g.random, "io.exists("+first+")", "io.exists("+first+")", "(not io.exists("+first+"))",
		selectValue(g.random, "all", "any")+"([io.exists(path) for path in ["+first+", "+second+"]])")
}

func (g *styleGenerator) generateChange() string {
	path, isDirectory := g.selectPath()
	switch choice := g.random.IntN(10); {
	case g.usesData && choice < 6:
		first := g.random.IntN(stripeCount)
		length := stripeSize * min(stripeCount-first, selectValue(g.random, 1, 2, 2, 3))
		return fmt.Sprintf("io.write(file, %d, %q * %d)", stripeSize*first, selectValue(g.random, "x", "x", "y"), length)
	case isDirectory:
		attempt := "io.attempt(io.mkdir, " + path + ")"
		return selectValue(g.random, attempt, attempt, "if not io.exists("+path+"): "+attempt, "io.attempt(io.rmdir, "+path+")")
	}
	attempt := "io.attempt(io.unlink, " + path + ")"
	return selectValue(g.random, "io.create("+path+")", "io.create("+path+")", attempt, "if io.exists("+path+"): "+attempt)
}

// addFunction returns a call of a new function with one of styles as its body.
func (g *styleGenerator) addFunction(styles []string, giveUp string) string {
	g.count++
	body := strings.NewReplacer("TEST", g.generateTest(0), "LIMIT", fmt.Sprint(2+g.random.IntN(2)), "GIVE_UP", giveUp).
		Replace(selectValue(g.random, styles...))
	fmt.Fprintf(&g.functions, "def function%d(io, file, rank):\n  %s\n", g.count, strings.ReplaceAll(body, "\n", "\n  "))
	return fmt.Sprintf("function%d(io, file, rank)", g.count)
}

// generateConsequence returns what a rank does after a test. An error after a timeout could be its report.
func (g *styleGenerator) generateConsequence() string {
	g.count++
	mark, sync := fmt.Sprintf("io.mark(\"m%d\")", g.count), fmt.Sprintf("io.fsync_dir(%q); ", g.directory)
	if g.usesData {
		sync = "io.fsync(file); "
	}
	if g.hasPolled || g.hasFailingWait {
		return selectValue(g.random, mark, sync+mark)
	}
	return selectValue(g.random, mark, mark, sync+mark, sync+mark, fmt.Sprintf("fail(\"bug %d\")", g.count))
}

func (g *styleGenerator) generateStatement(isObserver bool) string {
	choice := g.random.IntN(20)
	switch {
	case !isObserver && choice < 15 || choice < 3:
		return g.generateChange()
	case choice < 7 || choice >= 18:
		return "if " + g.generateTest(0) + ": " + g.generateConsequence()
	case choice < 9 && !g.hasFailingWait:
		call := g.addFunction(counterStyles, "")
		return "if " + call + " > " + fmt.Sprint(g.random.IntN(2)) + ": " + g.generateConsequence()
	case choice < 11 && !g.hasFailingWait:
		return "value = None if " + g.generateTest(1) + " else 1\n" + selectValue(g.random, "", "io.mark(\"tested\")\n") +
			selectValue(g.random, `print("%d" % value)`, "if value + 1 > 5: print(value)", `print(value)`, "print([1][value or 1] if not value else 0)")
	case g.hasFailingWait:
		return "if " + g.generateTest(1) + ": " + g.generateConsequence()
	}
	call := g.addFunction(pollStyles, `print("limit"); return False`)
	g.hasPolled = true
	return "if " + selectValue(g.random, "", "not ") + call + ": " + g.generateConsequence()
}

// generateFailingWait returns the last statements of rank 0.
func (g *styleGenerator) generateFailingWait() string {
	var wait string
	switch g.random.IntN(5) {
	case 0:
		wait = "while not (" + g.generateTest(0) + "): pass"
	case 1:
		wait = g.addFunction(requiredWaitStyles, `print("limit"); fail("timeout")`)
	case 2:
		wait = g.addFunction(pollStyles, `print("limit"); raise_timeout("timeout")`)
	default:
		wait = g.addFunction(pollStyles, `print("limit"); return False`) + ` or raise_timeout("timeout")`
	}
	return "print(\"wait\")\n" + wait + "\n" + g.generateConsequence()
}

func generateStyledScript(seed uint64) styledScript {
	random := rand.New(rand.NewPCG(seed, 7))
	g := &styleGenerator{random: random, usesData: random.IntN(4) == 0, usesCounts: random.IntN(2) == 0, hasFailingWait: random.IntN(3) == 0}
	g.rankCount, g.directory, g.hasBarrier = selectValue(random, 2, 2, 3), selectValue(random, "/", "/d"), random.IntN(5) == 0
	var setup, run strings.Builder
	if g.directory != "/" {
		setup.WriteString("  io.mkdir(\"/d\")\n")
	}
	for _, index := range random.Perm(len(modelNames))[:2+random.IntN(2)] {
		if g.names = append(g.names, modelNames[index]); random.IntN(4) == 0 {
			g.initialNames |= 1 << index
			fmt.Fprintf(&setup, "  io.%s(\"%s/%s\")\n", map[bool]string{true: "mkdir", false: "create"}[modelNames[index][1] == 'd'],
				strings.TrimSuffix(g.directory, "/"), modelNames[index])
		}
	}
	for rank := range g.rankCount {
		var statements []string
		g.hasPolled = false
		for range 1 + random.IntN(5-g.rankCount) {
			statements = append(statements, g.generateStatement(rank == 0))
		}
		if rank == 0 && g.hasFailingWait {
			statements = append(statements[:random.IntN(2)], g.generateFailingWait())
		}
		if g.hasBarrier && !g.hasFailingWait {
			statements = slices.Insert(statements, random.IntN(len(statements)+1), "io.barrier()")
		}
		fmt.Fprintf(&run, "  if rank == %d:\n    %s\n", rank, strings.ReplaceAll(strings.Join(statements, "\n"), "\n", "\n    "))
	}
	g.source = fmt.Sprintf(`ranks = %d
prefix = "a"
def setup(io):
%s  io.write(io.create("/file", stripe_count = %d, stripe_size = %d), 0, "o" * %d)
%sdef run(io, rank):
  file = io.open("/file")
%s`, g.rankCount, &setup, stripeCount, stripeSize, stripeCount*stripeSize, &g.functions, &run)
	return g.styledScript
}
