import pytest

from splittune import build_settings
from splittune.errors import FrameError
from splittune.protocol.messages import StepOffer
from splittune.shard.step.grants import parse_layout


@pytest.mark.parametrize(("is_packed", "max_added_count"), [(False, 0), (True, 4)])
def test_added_labels_are_limited_to_the_messages_that_a_batch_can_hold(is_packed, max_added_count):
    def parse_count(count):
        offer = StepOffer(bytes(8), 0, 0, bytes(16), [9], bytes(32), added_label_count=count)
        return parse_layout(offer, build_settings({"samples.pack": is_packed})).first_label_count

    assert parse_count(max_added_count) == 1 + max_added_count
    with pytest.raises(FrameError, match="added_label_count"):
        parse_count(max_added_count + 1)
