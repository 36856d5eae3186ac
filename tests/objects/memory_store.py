"""An object store that lasts as long as its process."""

from collections.abc import Sequence

from splittune.objects.interface import Listing


class MemoryStore:
    """An `ObjectStore` for tests, which may read and modify `objects`."""

    def __init__(self) -> None:
        self.objects: dict[str, bytes] = {}

    async def put_object(self, name: str, sealed: bytes) -> None:
        self.objects[name] = sealed

    async def get_object(self, name: str) -> bytes | None:
        return self.objects.get(name)

    async def list_objects(self, prefix: str, start_after: str = "") -> Listing:
        return Listing(
            sorted(name for name in self.objects if name > start_after and name.startswith(prefix))
        )

    async def delete_objects(self, names: Sequence[str], required_name: str = "") -> None:
        for name in names if not required_name or required_name in self.objects else ():
            self.objects.pop(name, None)

    async def confirm_boot(self, prefix: str, boot_id: str) -> None:
        pass

    async def close(self) -> None:
        pass
