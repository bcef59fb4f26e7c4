"""Checks a Zarr array (format 2 or 3) that the program creates or appends to.

A reader takes a missing chunk for fill values, so every chunk within the stored shape must have the bytes of the
uncrashed run. After SAVED_LINE, the shape must be the final one. A script cannot decode a compressed chunk, so one that the shape
covers in part must be the version for that shape or a later one. That assumes one rewrite for each shape that extends the chunk.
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

def has_plain_rows(metadata):
    """Returns whether a chunk is just its values in row-major order."""
    if metadata["zarr_format"] == 2:
        return not metadata["compressor"] and not metadata["filters"] and metadata["order"] == "C"
    return [codec["name"] for codec in metadata["codecs"]] == ["bytes"]

def read_metadata(io, path):
    return json.decode(str(io.read_file(path)))

def list_versions(io, path):
    """Returns the paths of the contents that path has in the uncrashed run, the oldest first."""
    directory = "/.versions" + path
    return ["%s/%d" % (directory, index) for index in range(len(io.list_dir(directory)))]

def count_extensions(shapes, shape, ends):
    """Returns how many of shapes extend the chunk that ends at the indexes ends, beyond what shape covers."""
    clip_shape = lambda lengths: tuple([min(pair) for pair in zip(lengths, ends)])
    return len({clip_shape(other): True for other in shapes if clip_shape(other) > clip_shape(shape)})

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
    is_initial = io.exists("/.initial" + metadata_path) and shape == read_metadata(io, "/.initial" + metadata_path)["shape"]
    chunks = [(prefix, [], [])]
    for axis, (length, final_length, chunk_length) in enumerate(zip(shape, final["shape"], chunk_shape)):
        chunks = [
            (
                key + [str(start // chunk_length)],
                ends + [start + chunk_length],
                growing_axes + ([axis] if length < min(start + chunk_length, final_length) else []),
            )
            for key, ends, growing_axes in chunks
            for start in range(0, length, chunk_length)
        ]
    items, shapes = [], []
    for key, ends, growing_axes in chunks:
        row_count = shape[0] % chunk_shape[0] if growing_axes == [0] and has_plain_rows(final) else 0
        if growing_axes and row_count == 0 and not shapes:
            shapes = [read_metadata(io, version)["shape"] for version in list_versions(io, metadata_path)]
        path, extension_count = PATH + "/" + (separator.join(key) or "0"), count_extensions(shapes, shape, ends)
        items.append((path, bool(growing_axes), is_initial, row_count, (chunk_shape or [1])[0], extension_count))
    io.for_each(items, check_chunk)

def check_chunk(io, item):
    path, is_growing, is_initial, row_count, chunk_row_count, extension_count = item

    # The library stores no chunk that has only fill values.
    if not io.exists("/.final" + path):
        return
    final = io.read_file("/.final" + path)
    has_initial = io.exists("/.initial" + path)
    if is_growing and is_initial and not has_initial and not io.exists(path):
        return
    if row_count > 0:
        io.expect(path, 0, final[:len(final) * row_count // chunk_row_count])
    elif not (is_growing and is_initial and has_initial and io.holds(path, 0, io.read_file("/.initial" + path))):
        for version in list_versions(io, path)[-1 - extension_count:-1] if extension_count else []:
            if io.holds(path, 0, io.read_file(version)):
                return
        io.expect(path, 0, final)
