"""Checks a Zarr array (format 2 or 3) that the program creates or appends to.

A reader takes a missing chunk for fill values, so every chunk within the stored shape must have the bytes of the
uncrashed run. After SAVED_LINE, the shape must be the final one.
"""

PATH = "/disk/tas"
SAVED_LINE = "saved"

def describe_chunks(metadata):
    """Returns the chunk shape, and the prefix and the separator of a chunk's key."""
    if metadata["zarr_format"] == 2:
        return metadata["chunks"], [], metadata.get("dimension_separator", ".")
    encoding = metadata["chunk_key_encoding"]
    prefix, separator = (["c"], "/") if encoding["name"] == "default" else ([], ".")
    return metadata["chunk_grid"]["configuration"]["chunk_shape"], prefix, encoding.get("configuration", {}).get("separator", separator)

def read_metadata(io, path):
    return json.decode(str(io.read_file(path)))

def check(io):
    metadata_path = PATH + ("/zarr.json" if io.exists("/.final" + PATH + "/zarr.json") else "/.zarray")
    final = read_metadata(io, "/.final" + metadata_path)
    is_saved = io.reached(SAVED_LINE)
    if not is_saved and not io.exists("/.initial" + metadata_path) and not io.exists(metadata_path):
        return
    shape = read_metadata(io, metadata_path)["shape"]
    if is_saved and shape != final["shape"]:
        fail("%s has the shape %s after it was saved, expected %s" % (PATH, shape, final["shape"]))
    chunk_shape, prefix, separator = describe_chunks(final)
    keys = [prefix]
    for length, final_length, chunk_length in zip(shape, final["shape"], chunk_shape):
        # A later append rewrites a chunk that the shape covers only in part.
        chunk_count = (length + (chunk_length - 1 if length == final_length else 0)) // chunk_length
        keys = [key + [str(index)] for key in keys for index in range(chunk_count)]
    io.for_each([PATH + "/" + (separator.join(key) or "0") for key in keys], check_chunk)

def check_chunk(io, path):
    # The library stores no chunk that has only fill values.
    if io.exists("/.final" + path):
        io.expect(path, 0, io.read_file("/.final" + path))
