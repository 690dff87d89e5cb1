import numpy as np

from cellvpp.market.setpoints import divide_bands, split_shares


def divide_shares(share_w, flexibility_w, devices_per_band):
    band_start = np.arange(0, flexibility_w.shape[1] + 1, devices_per_band, dtype=np.int32)
    by_band_w = flexibility_w.reshape(2, -1, 3, devices_per_band).sum(axis=3)
    available_w = np.ascontiguousarray(by_band_w.transpose(1, 0, 2))
    band_w = split_shares(np.array(share_w), available_w).astype(np.int32)
    return divide_bands(band_w, available_w, band_start, flexibility_w)


def test_solar_is_curtailed_only_after_batteries_and_chargers():
    flexibility_w = np.array([[0] * 6, [1000, 3000, 500, 0, 2000, 6000]], np.int32)
    assert divide_shares([-2000], flexibility_w, 2).tolist() == [-500, -1500, 0, 0, 0, 0]
    assert divide_shares([-6500], flexibility_w, 2).tolist() == [-1000, -3000, -500, 0, -500, -1500]


def test_setpoints_sum_exactly_and_stay_inside_each_device_range():
    rng = np.random.default_rng(4)
    flexibility_w = rng.choice([0, 1, 7, 5000, 32_000], (2, 200 * 30)).astype(np.int32)
    share_w = rng.integers(-400_000, 400_000, 200)
    change_w = divide_shares(share_w, flexibility_w, 10)
    assert ((-flexibility_w[1] <= change_w) & (change_w <= flexibility_w[0])).all()
    up_w, down_w = flexibility_w.reshape(2, 200, 30).sum(axis=2)
    assert change_w.reshape(200, 30).sum(axis=1).tolist() == share_w.clip(-down_w, up_w).tolist()
