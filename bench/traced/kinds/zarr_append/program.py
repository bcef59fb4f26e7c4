import xarray
import zarr


class DurableStore(zarr.storage.LocalStore):
    async def set(self, key: str, value: "zarr.abc.buffer.Buffer") -> None:
        path = self.root / key
        temporary_path = path.with_name(path.name + ".tmp")
        path.parent.mkdir(parents=True, exist_ok=True)
        temporary_path.write_bytes(value.to_bytes())
        sync_paths(temporary_path)
        temporary_path.rename(path)
        sync_paths(path.parent)


def create_dataset(step: int) -> xarray.Dataset:
    return xarray.Dataset({"tas": (("time", "lat", "lon"), compute_field(step)[None])}, {"time": [step]})


if sys.argv[1:] == ["setup"]:
    create_dataset(0).to_zarr("tas.zarr", zarr_format=2, consolidated=True, encoding={"time": {"chunks": [1]}})
    sys.exit(0)
for step in range(1, STEP_COUNT + 1):
    store = "tas.zarr" if HAS_BUG else DurableStore("tas.zarr")
    create_dataset(step).to_zarr(store, append_dim="time", zarr_format=2, consolidated=True)
    if HAS_BUG:
        sync_paths(*sorted(Path("tas.zarr").rglob("*")), "tas.zarr")
    print("saved", step, flush=True)
