# The recursion is too deep for the lazy evaluator, so the stock interpreter returns the verdict.
def setup(io):
    for d in "abc".elems(): io.mkdir("/" + d)
def run(io, rank):
    for d in "abc".elems(): io.create("/" + d + "/x")
def count_frames(n): return 0 if n == 0 else 1 + count_frames(n - 1)
def check(io):
    count_frames(30000)
    if io.exists("/c/x") and not io.exists("/b/x") and not io.exists("/a/x"): return False
