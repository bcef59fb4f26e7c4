FROZEN = [3, 1]
look_up = {"a": 4, 1: 2}.get

def encode(n):
    return bytes([n >> shift & 255 for shift in (0, 8, 16, 24)])

def decode(data):
    n = 0
    for index, byte in enumerate(data[:4].elems()):
        n |= byte << 8 * index
    return n

def make_adder(addend):
    return lambda n, factor = 1: factor * n + addend

add_three = make_adder(3)

def gather(first, *rest, scale = 2, **others):
    return first * scale + len(rest) + (rest[-1] if rest else 0) + len(others)

def descend(data):
    return 1 + descend(data[300:]) if data else 0

def members(value):
    return value if type(value) in ("list", "dict") else [value]

def observe(*values):
    """Fails in half of the states, which depend on every bit of the values."""
    if hash(SALT + repr(values)) % 1009 % 2:
        fail("observed")
    return 0

def check_item(io, item):
    observe(item, io.exists("/d/c"))
