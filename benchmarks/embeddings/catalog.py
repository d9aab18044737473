"""Generated product titles, in families of variants, and queries for them."""

import random
from collections.abc import Callable

COLORS = ["black", "white", "red", "blue", "green", "grey", "beige", "pink", "navy", "silver"]
SYLLABLES = [
    "ka",
    "lo",
    "mi",
    "ra",
    "ven",
    "tor",
    "zu",
    "bel",
    "nor",
    "fi",
    "sta",
    "qu",
    "ex",
    "pro",
    "li",
    "mon",
    "dar",
    "vi",
]
DEPARTMENT_WEIGHTS = [25, 18, 10, 12, 5, 7, 7, 6, 7, 3]

rng = random.Random(1)
# Each department's products, attributes and generator of sizes.
DEPARTMENTS: dict[str, tuple[str, str, Callable[[], str]]] = {
    "clothing": (
        (
            "t-shirt,hoodie,jeans,rain jacket,dress,skirt,socks,cardigan,"
            "leggings,blazer,pyjamas,scarf,running shoes,sandals,hiking boots,swimsuit"
        ),
        (
            "cotton,wool,linen,denim,fleece,leather,"
            "slim fit,oversized,women's,men's,kids,striped,waterproof"
        ),
        lambda: f"size {rng.choice(['XS', 'S', 'M', 'L', 'XL', 'XXL'])}",
    ),
    "electronics": (
        (
            "laptop,monitor,headphones,phone case,usb-c cable,ssd,router,"
            "keyboard,webcam,power bank,smart watch,tablet,speaker,graphics card"
        ),
        (
            "wireless,gaming,4k,portable,bluetooth,"
            "refurbished,fast charging,ultra slim,noise cancelling,rgb"
        ),
        lambda: f"{rng.choice([16, 32, 64, 128, 256, 512])} GB",
    ),
    "kitchen": (
        (
            "frying pan,chef knife,blender,kettle,cutting board,coffee grinder,"
            "baking tray,mug,toaster,saucepan,lunch box,whisk"
        ),
        "non-stick,stainless steel,cast iron,bamboo,ceramic,electric,dishwasher safe,glass",
        lambda: f"{rng.randint(10, 36)} cm",
    ),
    "fasteners": (
        "hex bolt,wood screw,lock nut,washer,threaded rod,rivet,wall anchor",
        "zinc plated,stainless A2,grade 8.8,brass,countersunk,DIN 933",
        lambda: (
            f"M{rng.choice([3, 4, 5, 6, 8, 10, 12])} x {rng.randint(2, 24) * 5} mm"
            f" pack of {rng.choice([10, 50, 100, 500])}"
        ),
    ),
    "pets": (
        (
            "dog food,cat litter,leash,aquarium filter,"
            "bird cage,chew toy,scratching post,hamster wheel"
        ),
        "grain free,senior,puppy,organic,large breed,indoor,reflective",
        lambda: f"{rng.randint(1, 20)} kg",
    ),
    "beauty": (
        "shampoo,lipstick,face serum,sunscreen,perfume,hair dryer,nail polish,body lotion,razor",
        "vegan,moisturising,anti-ageing,matte,sensitive skin,fragrance free,travel",
        lambda: f"{rng.choice([30, 50, 100, 250, 500])} ml",
    ),
    "furniture": (
        "sofa,office chair,bookshelf,bed frame,dining table,wardrobe,floor lamp,rug,mirror,desk",
        "oak,velvet,folding,ergonomic,mid-century,industrial,rattan,walnut",
        lambda: f"{rng.randint(6, 24) * 10} x {rng.randint(4, 20) * 10} cm",
    ),
    "auto": (
        (
            "brake pads,oil filter,wiper blades,spark plug,"
            "winter tyre,headlight bulb,timing belt,floor mats"
        ),
        "front,rear,heavy duty,OEM,performance,for SUV,for diesel van",
        lambda: f"fits {rng.randint(1998, 2024)}",
    ),
    "sports": (
        (
            "yoga mat,dumbbell,tent,bike helmet,tennis racket,"
            "sleeping bag,fishing rod,kayak paddle,football,ski goggles"
        ),
        "lightweight,carbon,junior,professional,adjustable,ultralight,inflatable",
        lambda: f"{rng.randint(2, 30) * 100} g",
    ),
    "grocery": (
        (
            "olive oil,dark chocolate,green tea,pasta,granola,"
            "hot sauce,almond butter,rice,coffee beans,honey"
        ),
        "organic,gluten free,fair trade,spicy,unsweetened,roasted,family pack",
        lambda: f"{rng.choice([100, 250, 500, 1000])} g",
    ),
}


def generate_model_number() -> str:
    return f"{rng.choice('ABKMX')}{rng.randint(1, 999)}"


def choose_zipf_value(values: list[str]) -> str:
    return rng.choices(values, [1 / (rank + 1) for rank in range(len(values))])[0]


def generate_titles(brands: dict[str, list[str]], title_count: int) -> list[str]:
    titles: list[str] = []
    while len(titles) < title_count:
        department = rng.choices(list(DEPARTMENTS), DEPARTMENT_WEIGHTS)[0]
        products, attributes, generate_size = DEPARTMENTS[department]
        product = choose_zipf_value(products.split(","))
        words = [choose_zipf_value(brands[department]), *rng.sample(attributes.split(","), 2)]
        prefix = " ".join([*words, product, generate_model_number()])
        for _ in range(rng.choice([1, 1, 1, 2, 4, 8, 24])):
            titles.append(f"{prefix}, {rng.choice(COLORS)}, {generate_size()}")
    rng.shuffle(titles)
    return titles[:title_count]


def generate_query(brands: dict[str, list[str]]) -> str:
    department = rng.choice(list(DEPARTMENTS))
    products, attributes, generate_size = DEPARTMENTS[department]
    product, attribute = rng.choice(products.split(",")), rng.choice(attributes.split(","))
    templates = [
        product,
        f"{attribute} {product}",
        f"{rng.choice(COLORS)} {product}",
        f"{product} {generate_size()}",
        f"best {product} for a birthday gift",
        f"{rng.choice(brands[department][:10])} {product}",
    ]
    return rng.choice(templates)


def generate_catalog_texts(row_count: int) -> dict[str, list[str]]:
    """Return the titles as `rows`, shoppers' queries as `products`, and the names of `brands`."""
    rng.seed(1)
    brands = {
        department: [
            "".join(rng.choices(SYLLABLES, k=rng.randint(2, 3))).title() for _ in range(60)
        ]
        for department in DEPARTMENTS
    }
    return {
        "rows": generate_titles(brands, row_count),
        "products": [generate_query(brands) for _ in range(500)],
        "brands": sorted({brand for names in brands.values() for brand in names}),
    }
