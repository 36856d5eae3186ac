"""The dictionary's part in one keyframe: the prediction before its layers, and the page after them."""

import zlib

import numpy as np

from splittune.codec.calibrated.dictionary import RowDictionary, build_page
from splittune.codec.calibrated.predictor_search import select_prediction
from splittune.codec.calibrated.row_prediction import RowPrediction, read_prediction, write_prediction
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.codec.frames import pack_link, unpack_link
from splittune.errors import FrameError


class KeyframePredictor:
    """The payload of its frame is two streams: the prediction, which may be empty, and a `Payload`."""

    def __init__(self, pages: list[bytes], shape: tuple[int, int]) -> None:
        self.prediction: RowPrediction | None = None
        self._pages = pages
        self._shape = shape
        self._dictionary = RowDictionary(pages, shape[1])
        self._page = b""

    def select_rows(
        self, coefficients: np.ndarray, noise_variance: float, *, groups_rows: bool
    ) -> np.ndarray:
        """Choose `prediction`, and return the predicted coefficients."""
        self.prediction = select_prediction(
            coefficients, noise_variance, self._dictionary, groups_rows=groups_rows
        )
        return self.compute_rows()

    def compute_rows(self) -> np.ndarray:
        if self.prediction is None:
            return np.zeros(self._shape, np.float32)
        return self.prediction.compute_rows(self._dictionary, self._shape[1])

    def join_streams(self, payload_stream: bytes) -> bytes:
        if self.prediction is None:
            return pack_link([b"", payload_stream])
        writer = SymbolWriter()
        write_prediction(writer, self.prediction)
        return pack_link([writer.finish(), payload_stream])

    def split_streams(self, content: bytes) -> bytes:
        """Read `prediction`, and return the stream of the `Payload`."""
        streams = unpack_link(content)
        if len(streams) != 2:
            raise FrameError(f"a keyframe that names a dictionary has {len(streams)} streams; expected 2")
        self.prediction = None
        if streams[0]:
            reader = SymbolReader(streams[0])
            self.prediction = read_prediction(reader, self._shape[0])
            reader.finish()
        return streams[1]

    def record_rows(self, coefficients: np.ndarray, payload_stream: bytes) -> None:
        """Build this keyframe's page from its decoded coefficients."""
        if self.prediction is not None:
            cluster_ids = self.prediction.list_cluster_ids(self._dictionary, zlib.crc32(payload_stream))
            self._page = build_page(coefficients, cluster_ids)

    def get_page(self) -> bytes:
        return self._page

    def merge_pages(self) -> bytes:
        return RowDictionary([*self._pages, self._page], self._shape[1]).merge_pages()
