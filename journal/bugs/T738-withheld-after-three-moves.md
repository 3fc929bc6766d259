# T738: a seed of the message model reports a needlessly withheld text

**Found** by seed 903075 of `generate_with_moves`, the only failure among 10,000 new ones. It violates `NotWithheld` after three moves and releases of the sender.

**Open.** The cause was not examined. Two [earlier seeds](T495-mail.md) failed that check because a released duplicate waited for its own predecessor.
`no_text_is_withheld_needlessly_after_three_moves` is expected to fail.
