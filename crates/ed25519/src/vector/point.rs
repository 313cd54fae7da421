//! Eight points of the curve -x² + y² = 1 + d x² y², in extended coordinates.
//!
//! The formulas are those of RFC 8032, section 5.1.4. They are complete: they hold for any points, also of small order.

use super::field::{Element, Field, LANES, Mask, Multiply, mask_of};

const D: Element = Element([0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff]);
const TWICE_D: Element = Element([0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff]);
const SQRT_MINUS_ONE: Element =
    Element([0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d]);
const ALL_LANES: Mask = Mask::MAX;

/// The greatest digit of a scalar, and so the number of multiples that are kept of a point.
pub const DIGIT_MAX: usize = 8;

/// A coordinate x is `x / z`, and `t` is `x y / z`.
#[derive(Clone, Copy)]
pub struct Points<F> {
    x: F,
    y: F,
    z: F,
    t: F,
}

/// Points that are ready to be added to others.
#[derive(Clone, Copy)]
pub struct Addends<F> {
    y_plus_x: F,
    y_minus_x: F,
    twice_z: F,
    twice_dt: F,
}

/// One lane of [`Addends`].
#[derive(Clone, Copy)]
pub struct Addend([Element; 4]);

impl<F: Field> Points<F> {
    #[inline(always)]
    pub fn identity(token: F::Token) -> Self {
        let (zero, one) = (F::splat(token, Element::ZERO), F::splat(token, Element::ONE));
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// `None` if any of them is not on the curve. As ZIP 215 requires, y may be p or more, and an x of 0 may have either sign.
    #[inline(always)]
    pub fn decompress(token: F::Token, encodings: [&[u8; 32]; LANES]) -> Option<Self> {
        let (y, one) =
            (F::from_lanes(token, encodings.map(Element::from_bytes).each_ref()), F::splat(token, Element::ONE));
        // RFC 8032, section 5.1.3: x² is u / v.
        let (u, v) = (y.square().sub(&one), y.square().mul(&F::splat(token, D)).add(&one));
        let uv3 = u.mul(&v).mul(&v.square());
        let uv7 = uv3.mul(&v.square().square());
        // One long chain of squares is quicker without vectors.
        let is_one_point = encodings.iter().all(|&other| other == encodings[0]);
        let x = uv3.mul(&if is_one_point { F::splat(token, uv7.lane(0).pow_p58()) } else { uv7.pow_p58() });
        let vx2 = v.mul(&x.square());
        let is_root = vx2.equals(&u);
        if is_root | vx2.equals(&u.negate()) != ALL_LANES {
            return None;
        }
        let x = x.mul(&F::splat(token, SQRT_MINUS_ONE)).blend(is_root, &x);
        let must_be_odd = mask_of(encodings.map(|bytes| bytes[31] >> 7 == 1));
        let x = x.blend(x.is_odd() ^ must_be_odd, &x.negate());
        Some(Self { x, y, z: one, t: x.mul(&y) })
    }

    #[inline(always)]
    pub fn add(&self, other: &Addends<F>) -> Self {
        let (a, b) = (self.y.sub(&self.x).mul(&other.y_minus_x), self.y.add(&self.x).mul(&other.y_plus_x));
        let (c, d) = (self.t.mul(&other.twice_dt), self.z.mul(&other.twice_z));
        let (e, f, g, h) = (b.sub(&a), d.sub(&c), d.add(&c), b.add(&a));
        Self { x: e.mul(&f), y: g.mul(&h), z: f.mul(&g), t: e.mul(&h) }
    }

    /// Multiplies each by 2 to the power of `bits`.
    #[inline(always)]
    pub fn shift(mut self, bits: usize) -> Self {
        for _ in 0..bits {
            let (a, b, zz) = (self.x.square(), self.y.square(), self.z.square());
            let (h, g) = (a.add(&b), a.sub(&b));
            let (e, f) = (h.sub(&self.x.add(&self.y).square()), zz.add(&zz).add(&g));
            self = Self { x: e.mul(&f), y: g.mul(&h), z: f.mul(&g), t: e.mul(&h) };
        }
        self
    }

    /// Takes the lanes of `mask` from `other`.
    #[inline(always)]
    pub fn blend(&self, mask: Mask, other: &Self) -> Self {
        Self {
            x: self.x.blend(mask, &other.x),
            y: self.y.blend(mask, &other.y),
            z: self.z.blend(mask, &other.z),
            t: self.t.blend(mask, &other.t),
        }
    }

    #[inline(always)]
    pub fn addends(&self) -> Addends<F> {
        Addends {
            y_plus_x: self.y.add(&self.x),
            y_minus_x: self.y.sub(&self.x),
            twice_z: self.z.add(&self.z),
            twice_dt: self.t.mul(&F::splat(self.t.token(), TWICE_D)),
        }
    }

    /// Each point times 0, 1 and so on, up to [`DIGIT_MAX`].
    #[inline(always)]
    pub fn multiples(&self) -> [Addends<F>; DIGIT_MAX + 1] {
        let (mut multiples, once, mut multiple) =
            ([Self::identity(self.t.token()).addends(); _], self.addends(), *self);
        multiples[1] = once;
        for place in &mut multiples[2..] {
            multiple = multiple.add(&once);
            *place = multiple.addends();
        }
        multiples
    }

    /// Whether 8 times the sum of all lanes is the identity. This is how every check by ZIP 215 ends.
    #[inline(always)]
    pub fn sum_has_small_order(mut self) -> bool {
        for distance in [4, 2, 1] {
            let (x, y) = (self.x.swap_lanes(distance), self.y.swap_lanes(distance));
            let (z, t) = (self.z.swap_lanes(distance), self.t.swap_lanes(distance));
            self = self.add(&Self { x, y, z, t }.addends());
        }
        let Self { x, y, z, .. } = self.shift(3);
        let zero = F::splat(x.token(), Element::ZERO);
        // No point has a z of 0. But all zeros would pass the other two tests, so no fault may be able to end in them.
        x.equals(&zero) & y.equals(&z) & !z.equals(&zero) == ALL_LANES
    }
}

impl<F: Field> Addends<F> {
    #[inline(always)]
    pub fn from_lanes(token: F::Token, lanes: [&Addend; LANES]) -> Self {
        let coordinates = |n: usize| lanes.map(|lane| &lane.0[n]);
        Self {
            y_plus_x: F::from_lanes(token, coordinates(0)),
            y_minus_x: F::from_lanes(token, coordinates(1)),
            twice_z: F::from_lanes(token, coordinates(2)),
            twice_dt: F::from_lanes(token, coordinates(3)),
        }
    }

    pub fn lane(&self, lane: usize) -> Addend {
        Addend([&self.y_plus_x, &self.y_minus_x, &self.twice_z, &self.twice_dt].map(|field| field.lane(lane)))
    }

    /// Each lane's point times its digit.
    #[inline(always)]
    pub fn select(multiples: &[Self; DIGIT_MAX + 1], digits: [i8; LANES]) -> Self {
        let mut masks = [0; DIGIT_MAX + 1];
        for (lane, digit) in digits.into_iter().enumerate() {
            masks[usize::from(digit.unsigned_abs())] |= 1 << lane;
        }
        let chosen = Self {
            y_plus_x: Self::select_coordinate(multiples, masks, |one| &one.y_plus_x),
            y_minus_x: Self::select_coordinate(multiples, masks, |one| &one.y_minus_x),
            twice_z: Self::select_coordinate(multiples, masks, |one| &one.twice_z),
            twice_dt: Self::select_coordinate(multiples, masks, |one| &one.twice_dt),
        };
        chosen.with_signs_of(digits)
    }

    /// One coordinate at a time fits in the registers.
    #[inline(always)]
    fn select_coordinate(
        multiples: &[Self; DIGIT_MAX + 1],
        masks: [Mask; DIGIT_MAX + 1],
        of: impl Fn(&Self) -> &F,
    ) -> F {
        let mut chosen = *of(&multiples[0]);
        for digit in 1..DIGIT_MAX + 1 {
            chosen = chosen.blend(masks[digit], of(&multiples[digit]));
        }
        chosen
    }

    /// Negates the lanes whose digits are negative.
    #[inline(always)]
    pub fn with_signs_of(&self, digits: [i8; LANES]) -> Self {
        let is_negative = mask_of(digits.map(i8::is_negative));
        Self {
            y_plus_x: self.y_plus_x.blend(is_negative, &self.y_minus_x),
            y_minus_x: self.y_minus_x.blend(is_negative, &self.y_plus_x),
            twice_z: self.twice_z,
            twice_dt: self.twice_dt.blend(is_negative, &self.twice_dt.negate()),
        }
    }
}
