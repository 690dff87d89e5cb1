def calibrate_unbalance(forest, planning, arrays, terminal_pu, installed_w):
    arrays.network.unbalance_margin[:] = 0.5
